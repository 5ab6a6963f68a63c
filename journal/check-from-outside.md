# The promises of 0.5.0, checked from outside

A model that wrote none of the venue's code recorded what clients sent and got while nodes failed, and judged those records against [the guarantees](../docs/guarantees.md).
It checked a development build of `a2d5dff6`, and then a release build of `eb6e69d8`. Its clients and checkers take only message definitions from the venue, and are not in this repository.

**In these runs no acknowledged order, fill or money was lost. One bug was found, and is open:** [an old folder that is given after a restore tells only of money](bugs/restore-forgets-the-last-seconds.md#a-folder-that-comes-late).
A later run at peak load failed, because [its gateways aborted](bugs/chaos-run-collapses.md#at-eb6e69d8). The rest of this page is about the smaller runs.
The 32 cores were shared with builds, mostly at a load average of 100 to 500, so the runs in the table say nothing about speed.

## The runs at `eb6e69d8`

Each had five replicas. Settings were the defaults, except for those named here, continuous backup for the restores to a time, unequal numbers of engine threads in four runs, and the flag that lets a test time a kill.

| Run | What clients did | Result |
|---|---|---|
| Native, HTTP and WebSocket clients through 21 faults: kills, pauses, cuts, wiped and old disks, power loss, wrong clocks and a new member | 12,326 requests, 5,392 signed actions, 4,259 reads, 116 sockets | All 160 rules held |
| The same clients with an archive of 1 MiB and a short log, through 13 faults | 9,550 requests, 4,374 actions, 1,252 answers to `orderStatus` | All 160 held, after one was corrected |
| Leaders die while settling, with lost majorities, old disks and flipped bits | 781,199 requests, 25,119 calls | Held |
| Replicas skip ahead in a short log, just as the only level ones lose their disks | 422,982 requests | Held |
| A voter is away for 132 s | 431,391 requests | Held |
| Large blocks while sites fail, and while prices crash and nodes fail | 195,358 requests, 5,522 liquidating fills | Held |
| Three restores to a time | 1,323 movements made again, counted in each timeline that has them | The books balanced, and a program went to its last heir |
| Two restores whose founders knew nothing later, with two late replicas | 1,258 such movements | No money left twice. The program stayed with an earlier heir, which is the open bug |
| The backup's store is away for two minutes, with a short log and 11 faults, and then a restore into that time | 2,216 such movements | All nine moments that were tried verified, and the books balanced |
| From 0.4.0 to this build and back, twice, before activation | 577,807 requests | Nothing was lost. Calls broke log order 1,087 times, [as they do under rules 4](bugs/held-requests-reordered-calls.md) |
| Calls come faster than they settle, while leaders die at every boundary | Two runs | **Both failed their time limits.** The queue did not drain in time, and the first record could not be judged. The second kept order and atomicity |

The three failures at scale ran in `kestrel bench`, under the repository's own checker. Each had all 15,000 calls a second, but a tenth of the makers and orders.

| Scenario | Operations | Calls settled | Violations |
|---|---|---|---|
| `peak`, twice. A slow block cost 2.3 and 3.3 s of one core here, not 0.9 | 1,799,409 | 899,812 | 0 |
| `hot-programs`, twice, each with two leaders killed while settling | 1,799,626 | 898,798 | 0 |
| `backlog`, with 2.9 GB of state. The kill came 15 s late, after the followers' stall had ended | 1,167,826 | 533,270 | 0 |

## Whether the checkers can fail

They caught all 93 forged records, among them two neighbouring calls that changed places on every replica, and a block that queued its calls backwards.
Two earlier forgeries passed because they had changed no event, and were aimed anew.

These alarms were traced to the checkers, which were corrected, and the same records were judged again:

| The checker said | What had happened |
|---|---|
| A better order was passed over | Its maker's protection had tripped within that close. The order was a pending cancel until the next one |
| A stop fired without being reached | A mark had made it due while its market took only cancels |
| Deleveraging took more than the fund lacked | The checker left out the fees of a later liquidation in that block |
| Wake-ups ran unpaid | The TWAP now schedules up to two more for its refund. The rule allows for that many, so it is less exact than it was |
| A wallet's `ok` was not in the history | The reader had missed the last block before a restore. The rule now looks in the new timeline |
| Money left a frozen account | A late replica's restriction has no place among a block's requests, and the checker had put it first |
| More was collected than was owed | A request was voided in the new timeline and paid in the old, so it was rightly taken again. One such alarm remains, since its payment lay in the record's last block |

Two answers are allowed by the manual, but can mislead. An aged order that was replaced after its last fill gets that fill's remaining size and time from `orderStatus`, with 206.
And if withdrawals are released before a late replica starts, a wallet's resend can get `Invalid nonce` for a transfer or withdrawal that is then made again.

## Promises that were not reached

| Part of the guarantees | Not checked |
|---|---|
| The failures at scale | That matching keeps its pace beside a slow block, and that replay gains on peak traffic. 8 GB of state. The cadence of 100 ms |
| Durability | A real power loss, since unsynced writes survived here. Failed writes, full volumes, three lost disks and `--trust-disk` |
| Agreement | A replica that computes wrong results |
| History | Releases before 0.4.0, unknown formats, drills, buckets, a gap after a longer outage of the store, and a wrong majority of clocks. Activation ran only at `a2d5dff6`, under a checker that cannot follow it |
| Records | Cold stores, and records that fill a disk |
| Money | Margin formulas, who is chosen to pay, shares of the venue's debt, several oracle keys, funding's depth, rebates, the vault's fees and loss budget, the lender's defaults, and programs' upgrades |
| Calls | Gas, dry runs, fresh memory, the depth of nested calls and the limits of admission |
| Access | Operators' roles and safeguards, revoked keys outside a restore, forged signatures, certificates, clients' TLS, tokens, and privacy beyond a trader's read of another account |
| Operation | Malformed input, the order of refusals in an overload, bounds on a block's work and on disk space, needless elections, founding from empty disks, most alarms, the console, the oracle feeder, and others' bots |
