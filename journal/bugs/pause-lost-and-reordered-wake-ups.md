# A pause lost the wake-ups in the queue, and reordered the others

**Found by** an independent test of programs, on processes.

**How it showed.** A TWAP's wake-ups had slipped when the operator paused it, and the job never finished. Three steps of another program ran in the order of their names.

**Cause.** A queued wake-up reverted as any call does, and has no sender to send it again. The others were put off by giving all of them the same new time.

**Fix.** From rules 6 a paused program's wake-ups get no turn, and keep their times. Those in the queue are set aside at no cost, with any behind them, and join it again in their order. They are not put back under their names, which the program may have used again.

**Cost.** A wake-up that is set aside has two receipts, of which the first says `Paused`. One new table.

**Tests.** `a_pause_only_delays_wake_ups_whether_or_not_they_are_queued`.
