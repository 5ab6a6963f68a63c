# A cheaper store that hung stopped the recording, the custody feed and starts

**Found by** an independent test of the operator's tools, with a network volume whose server was stopped.

**How it showed.** Once any file had moved there, all five replicas stopped recording at the hang. `cold_records_away` was not raised, and `records_away` blamed each replica's own folder. When the archives were full, every order was refused. A replica that was restarted meanwhile did not come back. While a cheaper bucket hung, one customer's queries of old records took every reader for a minute each, and the custody feed stood still.

**Cause.** The recorder's scrub read moved files, and a folder's requests have no time limit. An earlier fix gave moving a thread of its own, but seven other places touch that store.

**Fix.** Each request to a cheaper folder has a bucket's time limit of 30 s, and while one hangs all others fail at once. So a hang is an outage like any other, for every caller. If a step of the recorder's fails and that store does not answer, it goes on without it, as after a start during an outage.

A small read of a moved file, and the question whether that store answers at all, get only 5 s, in a bucket too. So a hang costs readers 5 s in each minute.

To keep all but the mover's thread away from that store would have been one more list to keep by hand.

**Cost.** A thread for each such request. Recording, or a start, waits 5 s once. A store that needs longer for a megabyte cannot be queried.

**Tests.** `recording_goes_on_while_the_folder_hangs_that_old_files_have_moved_to`, `while_the_cheaper_bucket_hangs_only_one_query_waits_for_it_and_only_briefly`.
