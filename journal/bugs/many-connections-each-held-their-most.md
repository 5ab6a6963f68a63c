# Many connections each held the most that one may

Found by going through a gateway's buffers, after tests of 0.7.0 from outside had found others of the kind.

**How it showed.** By arithmetic. A socket could keep an unfinished message of 192 KiB or 1 MiB, and the library kept that memory for good after one long message. A full socket could keep 512 KiB of small answers, and each of its 1,000 subscriptions a message or a book's snapshot. A native connection could keep 512 KiB of a frame. One party may have thousands of connections, so each came to gigabytes. And whoever opened HTTP connections quickly pushed out everybody's.

**Cause.** Each bound was a connection's, and nothing summed them by party.

**Fix.** Each is charged to a `Shares` in bytes, from the moment that a frame announces its length. A socket gets a new reader once a long message is over. A network that has over a quarter of the HTTP connections, or of their unfinished requests, gives way first.

We did not always take from the network that has most. A stranger with one connection from each of many networks would then leave a firewall full of makers with one.

**Test.** `a_message_has_room_from_its_head_to_its_end_however_it_is_cut`, `all_that_waits_for_a_full_socket_counts_as_its_backlog`, `a_customers_unfinished_frames_take_no_more_than_its_share` and `a_flood_of_connections_or_of_bodies_pushes_out_only_its_own`.

**Cost.** Each frame's head is parsed twice.
