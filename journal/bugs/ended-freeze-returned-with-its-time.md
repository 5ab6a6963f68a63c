# A maker's freeze that had ended returned with its time

**Found by.** A search for other times that a step back leaves as they are, and then shown in the exchange's tests.

**How it showed.** A protection froze a maker for 500 ms, and the time stepped back by 19 s. When the time was there again, its quotes were refused as `Frozen`,
with no fill. Those that rested were not protected meanwhile.

**Cause.** A freeze and a window were spans of the venue's time, which a step back left in place.

**Fix.** A step back clears each that does not hold both before and after it.

**Test.** `a_freeze_that_has_ended_does_not_return_with_its_time`.

**Cost.** A step back visits every protection.
