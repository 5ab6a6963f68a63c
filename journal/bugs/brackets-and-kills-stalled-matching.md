# Brackets, or a repeated kill, stalled matching

**Found by** a test of 0.7.0 from outside.

**How it showed.** One customer had 128 brackets in a market on each of its accounts, and opened and closed a position of a cent 3,000 times on each. Others' orders waited 5 to 10 times as long, and up to 33 s. Another, without money, repeated its kill switch a million times, with a list of 250 allowed markets. Others waited ten times as long.

**Cause.** Both operations count as one or as none, and their time grew with what the sender had set up.

- The end of a position looks at up to 256 exits, and searched up to 128 brackets for each. Every fill also copied all the brackets, to learn that none had changed.
- It also asks for the stake's next held order, and walked past all of the block's earlier turns to get there.
- A kill learned that it was a repeat by copying the firm's lists of markets and comparing them.

**Fix.** A stake's brackets keep their exits sorted, and a fill copies them only if one changes. The held orders are sliced, not skipped. A repeated kill looks at the switch, and the limits are borrowed. No result changes, so this holds under every version of the rules.

| Size, and what it took | Before | After |
|---|---|---|
| Opening and closing beside 128 brackets, against 16 | 14.3 times | 4.1 times |
| 16,000 such turns in a block, against 1,000 | 73 times | 24 times |
| A repeated kill with 2,500 markets, against 1 | 259 times | 1.1 times |

These are from the tests below, in an unoptimised build.

**A wrong guess.** We first blamed the search of the brackets alone. With that mended, the same load still held orders up for 108 s in an unoptimised build, and a profile gave the walk over the turns 74%.

| Option | Why not |
|---|---|
| Remember that a stake has no exit to remove | One replace between two fills forgets it, so it helps only against a sender who does not try. A missed change would split the replicas |
| Charge the looks to the takers' budget | The brackets may be a maker's, so an innocent taker would pay, and a program's gas would show a stranger's stops |

The look at a stake's exits remains, and is bounded by their limit of 256.

**Tests.** `the_end_of_a_position_takes_time_in_proportion_to_its_brackets_and_not_to_their_square`, `a_held_turn_that_ends_a_position_takes_no_longer_for_the_turns_before_it` and `a_repeated_kill_takes_no_longer_for_a_firms_list_of_markets`.
