# A venue serves under two versions of the rules

## The problem

A build of 0.6.0 served under any of six versions of the rules, linked to three releases, spoke two client protocols, and could end a restore under any rules.
Released rules never change, so each of their faults could still reach a serving venue. Four known issues and eight rows of the upgrade guide were of that kind:
a custody feed that repeats confirmations, replicas that diverge over a cached figure, a gateway that denies a resend, tokens that vanish. None could be mended, since the wrong result was the released one.

## Options

| Option | Verdict |
|---|---|
| Keep listing the faults | A note is no fix, and the list grows with each release |
| Activate the newest rules by itself at the first start | An activation cannot be undone, and two releases changed what customers' keys and limits mean. The operator must choose it |
| Refuse old folders | Stored data must open whole |
| Ship each old engine apart | Up to 53,000 lines copied to delete about 6,000, and the faults stay |
| **Replay any rules, but take requests only under the newest two** | Chosen |

## What was built

- A gateway treats every request as needing at least the last release's rules. That is one `max` in the check that already refused operations that are too new, so refusals, resends and HTTP needed no new case.
- Links have two versions. A replica already told the last release's replicas from its own by the link's version, so that version must rise with each release even if no message changes. It was nearly left at 6, which would have let two new replicas outvote the old ones.
- A restore of older rules always ends under the newest.
- `cluster activate` lists what the skipped releases change for this venue's customers.

The steps of 0.6.0 ask for some changes *before* the activation, such as raising a cap. Letting the operator's requests through for that was considered, and dropped: a back office would then also confirm withdrawals under the old rules.
Each of those steps only lifts a restriction, so taking it a minute later loses nothing.

## What it costs

A venue of 0.5.0 stops for its upgrade, or rolls twice. Tests that need fresh data of old rules start their gateways with a hidden flag.
Client protocol 4 and link versions 4 and 5 took about 600 lines with them. The stand-ins of events stay, because stored events contain them.
