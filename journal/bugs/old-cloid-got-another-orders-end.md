# An old `cloid` got the end of a later order with the same id

**Found by** an independent check of clients' requests against the promises.

**How it showed.** A native order with a tag and the id 5 was filled. A second order took that id, the archive dropped both placings, and the second was cancelled. `orderStatus` by the first one's `cloid` said `canceled`, with 200.

**Cause.** The gateway finds an old tag's id in its fills, and then took whatever end the archive had under that id. A native id can recur.

**Fix.** It does so only for an id that the venue gave out. For any other it tells what the tag's own fills do, with 206.

**Test.** `an_old_tag_does_not_get_the_end_of_a_later_order_with_its_id`.

**Cost.** Such a native order is a 206 even if its id was used only once.
