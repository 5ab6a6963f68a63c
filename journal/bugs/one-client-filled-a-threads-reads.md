# One client could get all requests of a gateway's thread refused

**Found by** listing the gateway's queues with their bounds. Tests of the gateway's logic then showed it.

**How it showed.** A guest sent 300,000 pairs of `Subscribe` and `Unsubscribe`, or a client as many requests in a session that had passed them. Every other client of that thread then got `Overloaded`, for cancels too.

**Cause.** Each left a read in the thread's queue, and with 250,000 there no request is taken. A connection without a stream could always subscribe, a stream that had been left was still looked up, and searches for first answers had no share.

**Fix.** Only a connection's first subscription passes a crowded queue, and one that has ended asks nothing. Beyond half of the queue, a connection whose requests exceed an equal share is ended. The reads of ended connections leave a crowded queue at once.

**Cost.** A pass over a crowded queue every 50 ms.

**Tests.** `a_guest_that_subscribes_again_and_again_gets_no_request_refused` and `a_client_whose_requests_all_need_a_search_gets_no_others_refused`.
