<!-- `cargo reference` writes this page from the code. Do not edit it. -->

# The journal

Each entry tells of one design decision: the problem, the options with their numbers, what failed, and why one was chosen. It describes the code of its day, so see [the manual](../README.md#documentation) for today's. [`bugs`](bugs) has a file for each cause of bugs.

The commits between 0.6.0 and 0.7.0 that the entries name were merged into one, and can no longer be checked out.

- [`peak-web` on one host](peak-on-sockets.md)
- [`peak` and `panic`, in turns with the baseline](peak-and-panic-after-the-first-speed-work.md)
- [`thin-panic`, `hot-programs` and `peak-limp`, in turns with the baseline](thin-panic-hot-programs-and-a-limping-leader.md)
- [A budget delays stops, and drops none](delaying-stops.md)
- [A crash in which makers fail too](thin-crash.md)
- [A crash on separate machines](a-crash-on-separate-machines.md)
- [A held order's turn is an update of its own](turns-as-updates.md)
- [A kill switch and limits of the firm's own](kill-switch.md)
- [A load generator that shares the machine](load-generator.md)
- [A plain path beside the full rules](plain-path.md)
- [A pledge's discount grows while it falls unsold](selling-in-a-slide.md)
- [A reference model written from the docs](reference-model.md)
- [A shorter order path, and smaller orders and stakes](order-path.md)
- [A venue serves under two versions of the rules](one-release-back.md)
- [A vote depends on the log alone](votes-and-state.md)
- [A wallet's lease names the one that it replaces](naming-the-replaced-lease.md)
- [A window in the matching thread's own time](own-time-window.md)
- [A window takes what orders can spare](what-orders-can-spare.md)
- [Accepting orders by shard, and filing them by book](accepting-by-shard.md)
- [After the second speed work, in turns with the baseline](after-the-second-speed-work.md)
- [An archive that may have holes](archive-holes.md)
- [An audit trail of orders](order-records.md)
- [An enforcer buys the pledge, and the vault sells nothing](enforcing-by-purchase.md)
- [An order mostly waited for a core](waiting-for-a-core.md)
- [Background threads give way](giving-way.md)
- [Bots that lose their race](lost-races.md)
- [Brackets, and moving a stop](brackets.md)
- [Calls between a maker's orders](calls-between-orders.md)
- [Carrying makers over the WebSocket API](socket-api.md)
- [Catching up with a venue that computes for 900 ms a second](catching-up.md)
- [Cheaper bytes: quick codecs, no merge, and a smaller sort](quick-codecs.md)
- [Checking a history as a stream](streaming-checker.md)
- [Client protocol 5: adding events without a new version](client-protocol-5.md)
- [Clients go back to their gateway](gateway-homes.md)
- [Continuous backup](continuous-backup.md)
- [Copying records, state and archive from another site](copying-from-afar.md)
- [Counting losses from the marks](losses-from-marks.md)
- [Counting work and memory](counted-work.md)
- [Crowds that a bystander must not wait for](taking-turns.md)
- [Cutting blocks into pieces, and the settling window](block-pieces.md)
- [Dating orders that are older than the archive](old-orders.md)
- [Deciding in the shard whether an order crosses](fences.md)
- [Did the tests get looser after 0.4.0?](review-of-the-tests.md)
- [Did the tests get looser after 0.6.0?](review-of-the-tests-of-0.7.0.md)
- [Did the tests get looser with the fixes of 0.6.0?](review-of-the-fixes.md)
- [Driving the engine's stages](staged-engine.md)
- [Election timing](election-timing.md)
- [Elections and the leader's place among three sites](sites.md)
- [Every mark that can liquidate counts](every-mark-counts.md)
- [Every run behind the figures of 0.5.0](figures-of-0.5.0.md)
- [Exact margin in constant time, and finding failing accounts](margin-bounds.md)
- [Fee tiers](fee-tiers.md)
- [Fees, ladders and standard requests for funds](fund-fees.md)
- [Figures before the staged engine](figures-before-the-stages.md)
- [Figures of 0.4.0 while it was made](figures-before-the-fixes.md)
- [Figures of earlier releases](earlier-figures.md)
- [Filing ladders on all threads](ladders-on-all-threads.md)
- [Finishing a dead leader's boundary](finishing-a-boundary.md)
- [Fitting Hyperliquid's API onto the native rules](hyperliquid-api.md)
- [FIX without state in gateways](fix-without-state-in-gateways.md)
- [FIX's names in the state](fix-names-in-the-state.md)
- [Freezing earlier rules](seam.md)
- [Fresh memory](page-faults.md)
- [Funding from the prices that takers were shown](funding-from-shown-prices.md)
- [Gas](gas.md)
- [Generating the reference](generating-the-reference.md)
- [Giving way only under strain](giving-way-only-under-strain.md)
- [Holding a fund to its budget between calls](loss-limit.md)
- [Holding orders, not requests](holding-orders.md)
- [How a fund learns what it owes](loans-of-a-fund.md)
- [How a script is encoded and run](scripts.md)
- [How a slow block meets the books](settling.md)
- [How far a mark is trusted](mark-trust.md)
- [How far matching is from the hardware](matching-roofline.md)
- [How near settling is to its floor](settling-roofline.md)
- [How the books are laid out, and how their misses are hidden](book-layout.md)
- [Judging a leader by what orders meet](judging-a-leader-end-to-end.md)
- [Keeping a crowd away from bystanders](crowds.md)
- [Keeping a search of the records cheap at any age](record-summaries.md)
- [Keeping records for good](permanent-records.md)
- [Leaving a dark site](dark-sites.md)
- [Liquidating in waves](waves.md)
- [Loading ahead of orders and takers](loading-ahead.md)
- [Loading ahead on one thread](loading-ahead-on-one-thread.md)
- [Loans that do not wait for a price](deferred-checks.md)
- [Makers on WebSockets in the benchmark](bots-in-the-benchmark.md)
- [Makers' tools](makers-tools.md)
- [Making a slow block cheap to settle](settling-cost.md)
- [Making CI shorter](ci.md)
- [Making gas bound time](gas-bounds-time.md)
- [Making the load generator keep time](keeping-time.md)
- [Making the simulator combine faults](combined-faults.md)
- [Making the vault fit for outside money](vault-terms.md)
- [Market history](market-history.md)
- [Markets match side by side, in runs of turns](matching-abreast.md)
- [Narrow links and slow disks](narrow-links-and-slow-disks.md)
- [No single replica is believed](two-witnesses.md)
- [Nonces from the future, and modifies](nonces-and-modifies.md)
- [One lean matcher, and shards that book its fills](lean-matcher.md)
- [One logon for a socket](one-logon-for-a-socket.md)
- [One measure of a slow leader](who-leads.md)
- [One reckoning for every flow of money](reckoning-every-flow.md)
- [One replica, written once for threads and for the simulator](replica-stages.md)
- [One rule for fills under doubt](one-rule-for-fills-under-doubt.md)
- [One rule for what a restore carries over](carrying-over.md)
- [One scan of the archive's index](one-scan.md)
- [One set of checks for an order](one-acceptor.md)
- [One table of what a restore reads](what-a-restore-reads.md)
- [One type for what parties share](one-type-for-what-parties-share.md)
- [Operators' roles and safeguards](operators-roles.md)
- [Orders that are gone before anyone sees them](lazy-ladders.md)
- [Owners, upgrades, wake-ups and lasting grants](owners-and-upgrades.md)
- [Private accounts](private-accounts.md)
- [Promises that had got weaker by 0.5.0](weaker-promises.md)
- [Readers and hoarders beside orders](readers.md)
- [Reading from and writing to 40,000 connections](gateway-fan-out.md)
- [Records that any tool reads right](one-history-in-sight.md)
- [Recovering a key, and closing an account](recovering-and-closing-accounts.md)
- [Rejoining with an empty, old or damaged disk](rejoining.md)
- [Replaying a real order feed](bitstamp-replay.md)
- [Resuming a stream without a gap or a repeat](resuming-streams.md)
- [Returning what a withdrawal left beyond its part](returning-shares.md)
- [Room for records, and backups of them](records-room.md)
- [Running a movement of money once, from anywhere](money-references.md)
- [Saving 9 GB without touching it](checkpoints.md)
- [Saying how near capacity the venue is](capacity.md)
- [Schemas, traces, and projects that travel](schemas-and-traces.md)
- [Selling a pledge that the manager has made hard to sell](forced-sales.md)
- [Sending each gateway only its share](shares.md)
- [Sharing a volume, and trusting a sync](disk-space.md)
- [Sharing debt among withdrawals](sharing-debt.md)
- [Showing trouble](troubles.md)
- [Slowing admission before matching pauses](braking-for-the-archive.md)
- [Splitting the exchange's state](sharding-the-state.md)
- [Statements for a period](statements.md)
- [Stops from before a halt](stops-from-before-a-halt.md)
- [Stops that go on, and orders that cannot fill](stops-and-dooms.md)
- [Streams of marks and of every order](watches.md)
- [Sub-accounts, statuses and wallets](sub-accounts.md)
- [Taking a node's rights away](revocation.md)
- [Testing fairness, and auditing the programs](fairness.md)
- [The 130 ms after a boundary](after-a-boundary.md)
- [The 20 ms after a close](after-a-close.md)
- [The baseline of 0.7.0, and what the benchmark hid](baseline-of-0.7.0.md)
- [The baseline](baseline.md)
- [The figures of 0.7.0](figures-of-0.7.0.md)
- [The first figures of the staged engine](first-figures-of-the-stages.md)
- [The interface between programs and the venue](program-interface.md)
- [The log on disk](log-format.md)
- [The oracle feeder](oracle-feeder.md)
- [The promises of 0.5.0, checked from outside](check-from-outside.md)
- [The promises of 0.7.0, checked from outside](check-from-outside-0.7.0.md)
- [The Python package](python-package.md)
- [The Python tests on a host that stalls](tests-on-a-stalling-host.md)
- [The scripts that showed 0.6.0's bugs, run on 0.7.0](the-scripts-of-0.6.0.md)
- [The seal, and who pays for delaying the queue](seal.md)
- [The simulator](simulator.md)
- [The staged engine on separate machines](separate-machines.md)
- [The state hash](state-hash.md)
- [The venue's time](venue-time.md)
- [The waterfall](waterfall.md)
- [Three programs written from the guide](programs-from-the-guide.md)
- [Trading rules that had a real alternative](trading-rules.md)
- [Twenty thousand new seeds](twenty-thousand-seeds.md)
- [Using the `raft` crate without its timers, messages or payloads](raft-library.md)
- [Versions of the rules, and upgrades](rule-versions.md)
- [WebSockets on the poll loops](sockets-on-the-poll-loops.md)
- [What a busy replica's memory holds](replica-memory.md)
- [What a client's input can reach in the gateway](audit-of-the-gateway.md)
- [What a leaver closes, and what a lender may sell for](leaving-and-enforcing.md)
- [What a price costs](price-levels.md)
- [What a program starts with, and parks with](program-memory.md)
- [What a restore may assume](restoring.md)
- [What a socket costs, and why `peak-web` still collapses](what-a-socket-costs.md)
- [What an owner allows](owners-permissions.md)
- [What input can reach a panic](audit-of-panics.md)
- [What is left of a call for the matching thread](agenda.md)
- [What makes the tail in a crash](crash-tail.md)
- [What may rest in a book](what-may-rest.md)
- [What planning costs, and how far to plan](planning-cost.md)
- [What random faults under peak load found](fault-runs.md)
- [What the fixes of 0.6.0 cost in speed](figures-of-0.6.0.md)
- [What the fixes of 0.7.0 cost](cost-of-the-fixes-of-0.7.0.md)
- [What the fixes of 0.8.0 cost](cost-of-the-fixes-of-0.8.0.md)
- [What the planner guesses](planner.md)
- [What the window waits for](late-plans.md)
- [What uneven load showed](uneven-load.md)
- [When a gateway refuses](gateway-admission.md)
- [When a replica has its records](whole-records.md)
- [When the lender sees a loss](lender-losses.md)
- [Where a request's first answer is kept](answers.md)
- [Where one log stops scaling](ceiling.md)
- [Where the excess waits](overload.md)
- [Where the slowest 1% of orders wait](peak-latency.md)
- [Where the time goes](where-the-time-goes.md)
- [Which replica a gateway listens to](gateway-feeds.md)
- [Which thread encodes the output](encoding-output.md)
- [Who pays for a bankruptcy](bankruptcies.md)
- [Whole answers about an account](account-index.md)
- [Whole backups, and histories](histories.md)
- [Whose an HTTP action is](naming-accounts.md)
- [Why more threads did not help in a crash](workers-on-a-busy-host.md)
- [Withdrawals in two steps, and reversals](two-step-withdrawals.md)
- [Working off a backlog of calls](call-backlog.md)
- [Writing a rule once, for a script and for plain code](deferred-values.md)
