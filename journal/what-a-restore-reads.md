# One table of what a restore reads

## The problem

A test of 0.7.0 from outside found a restore that undid a kill switch, advised running a vetoed recovery, and reopened a closed account. Each feature had been added to some of these lists, and each list ended in a wildcard:

| List | What it lacked |
|---|---|
| The events that the notes of the last seconds keep | Closings and recoveries |
| The events that a restore reads, in two places | Nothing |
| A state's roster | Closings and recoveries |
| Which value of a setting is the stricter, and its value in a state, in four places | Nothing |
| What binds the account that stands in for a sub-account | A family's limits |
| The report's names of settings | The delay of recoveries |
| What a late replica can log | Every setting, and closings |

## The table

`Event::tell_facts` turns each event into *facts*, of twelve kinds. The notes keep an event if it has any, and founders, late replicas and the state's own record of decisions all read the facts. `Setting` is an enum of its own, so each question about one is a match over 13 variants and not over 35 actions. Neither has a wildcard. The first new event after it, FIX's `Named`, did stop the build.

A receipt is the one exception. It shows that a program exists, but does not say whether its call deployed that. Noting every receipt at once would have put all calls through the notes, and numbers jump at a restore anyway.

## How a late replica carries a setting

| Option | Verdict |
|---|---|
| Make the kill switch a right, like a status | No. It leaves out a firm's other limits, a ceiling of zero orders and a list of no markets, which stop an account just as well |
| Make each limit a right with a value | No. There are 21 such numbers, and a set of markets fits no right |
| A new entry of the log | No. It needs a message between replicas, and its own offering and retrying |
| The late replica works out the stricter value, and the state applies it | No. Two late replicas would each overwrite the other's |
| The late replica's entry has the later values, and the state takes the stricter | Chosen |

That entry is encoded by position, so it could not simply grow. But it had a list that was empty in every log, and the new list took its byte.

The state notes each setting that a request loosens, so that nothing abandoned overrides it. We first meant to keep one note for a firm's limits. A firm that raised its largest order after the restore would then have lost a kill switch that it believed to be on. So each of the four parts has its note.

A closing cannot stand until its account's money has been taken again, which comes later than the rights. So a late replica offers closings in a second entry.

Founders that know of a kill and its end only from the last notes have not *read* those blocks, and a replica with only the first note would have brought the kill back. So the restore's entry names the settings that only notes told of.

## The way back

With 0.6.0 as the last release, a restore with `--keep-rules` left notes that it could not decode, and its replicas waited for their records for good. Upgrades no longer roll from 0.6.0. Rules 8 add no right, setting or movement, so 0.7.0 reads every note, and no code sorts notes by release. `scripts/upgrade/way-back.sh` holds that against the real 0.7.0, which reads every abandoned file and note there and then runs `--trust-disk`.
