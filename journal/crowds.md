# Keeping a crowd away from bystanders

## The problem

Bystanders waited [340 to 500 ms in `mass-reconnect`, and 2.4 to 3.7 s in `stampede`](gateway-admission.md#crowds-again-with-the-staged-engine). The goal for both is 300.
Arithmetic on the code gave three causes.

- Makers who return send two seconds of orders as soon as they are welcomed. All of that is in the log before the leader sees any lag, so no queue at the leader can sort it.
- A window's floor is per thread. With twenty threads or more, and a second window for cancels, the floors admit 800,000 single orders. The venue answers 200,000 to 500,000 a second.
- Each refusal cost a write, as an answer does, on a host whose kernel was the limit.

## Where the backlog waits

| Option | Verdict |
|---|---|
| Fair queues by account, at the leader | Not built. The leader would have to ration and sort always, and a busy bystander looks like the crowd |
| A second lane at the gateway for newcomers' requests | Not built. They would count against the window, and get bystanders refused |
| Pace the checks of signatures | [Failed earlier](gateway-admission.md#crowds-where-the-goals-are-missed). What a client brings is also known only a block later |
| Pace the welcomes by the operations that newcomers bring | Chosen. The backlog stays with its clients, and is known after one round trip |

The price is that a client in a crowd may be welcomed up to a second later, also after its gateway has died.

## What each change gains

These are counts on the toy venue of `gateway-core/tests/gateway/crowds.rs`, with one change switched off at a time.

| Change | Measure | Without it | With it |
|---|---|---|---|
| Paced welcomes | The longest queue when 500 clients bring half a second of work, ms | 491 | 133 |
| A flood's windows follow throughput, and hold 300 ms | The longest queue in a flood's first three seconds, ms | 1,934; 1,965; 1,461 | 620; 336; 331 |
| Of that, a flood narrows the window for cancels at once | The same | 814; 877; 383 | The same |
| Refusals share writes | Writes for 12,000 requests | 11,457 | 6,143 |

The floor of a flood's first queue is 600 ms, since a burst of that size must not be refused. So `stampede` cannot meet its goal with this design.

## On a cluster, and a wrong guess

We had one run of each on a 32-thread EPYC (family 25), and its host took 109 to 383 s of processor time away from each. Orders were slow before any fault, so these runs show no gain and no loss.

| Scenario | Bystanders' median; p99, ms | The generator's p99 lateness, ms |
|---|---|---|
| `mass-reconnect`, without the changes | 382; 1,065 | 396 |
| With them | 258; 1,018 | 320 |
| `stampede`, with them | 552; 5,668 | 2,214 |

But the starved `stampede` showed a fault. It acknowledged only 20,000 operations a second late in the flood, and refused on after it. We had taken a slow answer for a sign of a queue.
Where answers take a second whatever the load, a window of 300 ms cuts throughput, and the next window follows that. Refusals also kept the flood from ending.
On the toy venue, throughput fell to 200 a second and stayed there, with 1,000 offered. Now a flood's floor follows its best throughput, and a flood ends with its traffic. The same test then keeps 2,000 a second
in the flood, and refuses nothing from the second second after it. That fix has not run on a cluster at full size.
