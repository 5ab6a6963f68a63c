# Returning what a withdrawal left beyond its part

## The problem

A withdrawal's [share of the debt](sharing-debt.md) was [too high in three ways](bugs/shares-of-debt-are-too-high.md). After a cover of half the debt, an early leaver had 90,000 and a later one 95,555, where each was due 95,000.

## Options

| Option | Result |
|---|---|
| The exact rate at each withdrawal, by a walk through the late accounts | Built earlier. In a test build, 2,000 late deposits took 0.13 s and 20,000 took 15 s, since every deposit and every reading of an account needs the rate |
| Return shares down to the present rate | Reasoned. Each return raises the debt, so that rate is too low: the example's leaver would get 5,814 where 5,263 is due |
| Solve the equation within one close | Reasoned. It sorts all customers at once, in the very blocks in which everybody withdraws |
| Newton's method with a slope that is always safe | Reasoned. It crawls if much was withdrawn at a lower rate, and every step pays out dust |
| **Newton's method in rounds of 500 customers a close, paying only at a proven rate** | Chosen |

A withdrawal still pays the rate that two totals give, in constant time. A round adds up each customer's terms at a trial rate. A deposit or a withdrawal behind its cursor corrects the sums, so they are exact when it ends.
The reference model keeps no sums, and adds everything up at the round's end.

The last proven rate is also a floor for withdrawals. Otherwise a cover would let the quickest leave at a rate that ignores the returns to come.

## What failed

A search makes random deposits, covers, withdrawals and new debt, and then has everybody leave. The money must run out with the last account. It found three faults in my first version, on which the engine and the model agreed.

| Fault | How it showed | Fix |
|---|---|---|
| Used and kept late money were counted apart, although a later withdrawal joins them | The last account was short by 901 of about 1,700,000 | A customer's claim counts them together |
| A share was still capped at the debt, which earlier overcharges had paid down | Returns of 8,342 had no money behind them | The cap is the fund's shortfall |
| Newton's steps went between 0 and 21.7% for ever, since the equation bends both ways | 3,956 stayed in the venue | A step up goes at most halfway to the proven rate |

After those, no seed of 6,000 left accounts short by 200 or more. In eight, 200 to 270 were still in the venue after four turns of withdrawals.

## Lost late money

Money that is lost and money that is with a friend leave the same balance, but not the same log. So the venue notes what a customer with late money pays to accounts and programs, and only the rest can count as lost.
Counting only what the customer still has would charge whoever parks money in a vault. A gift that never returns keeps its credit, and nothing can tell it from a loan.

## What it costs

A return cannot be taken back, so whoever has left gets the lowest rate that any later round proves. Those who stay bear a later rise, as they did before.

Rules 6 stored shares without the amounts withdrawn. An activation counts each as left at the rate of that moment, which is exact if the rate has not moved since.
