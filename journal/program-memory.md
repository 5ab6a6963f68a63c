# What a program starts with, and parks with

**Problem.** The venue starts 15,000 calls a second, and may park most of them between planning and
settling. A parked call keeps its whole memory, and a new one must see none of the last one's.

**Options.** The same lending program, linked three ways, with a driver that does almost nothing.
Measured with `cargo run --release -p kestrel-examples --example cost` on a shared 32-core Xeon under
other load, changing only `rustflags` in `programs/.cargo/config.toml`.

| Linked with | Parked | 15,000 parked | Start to first action | Gas |
|---|---|---|---|---|
| Rust's defaults: a 1 MiB stack | 1,125 kB | 17 GB | 27.7 µs | 162,364 |
| A 4 KiB stack, 64 KiB pages | 76 kB | 1.1 GB | 7.0 µs | 31,291 |
| A 4 KiB stack, one-byte pages | 12 kB | 0.18 GB | 6.1 µs | 24,347 |

The sizes are linear memory plus an allowance for the interpreter's own tables, which was 4 kB in the
last row and about 10 kB in the others.

**Chosen.** One-byte pages, from WebAssembly's custom page sizes, which both the linker and `wasmi`
support. The program library has a bump allocator that grows memory by about a KiB at a time. Nothing
forbids the other two: memory is priced at the start, so their authors pay for it.

Every call gets a fresh instance. A pool was the expected answer, but a fresh start, two storage
calls and the end take 3.2 µs, on a planning thread. A pooled instance cannot shrink its memory, and
would have to reset globals, tables and dropped segments exactly, or replicas would differ by who ran
what before. The pool was not built.

Each program has its own `wasmi` engine. An engine never frees compiled code, so with a shared one
every failed deployment and every dry run of one would leak.

**Wrong guesses.**

- A 2 KiB stack looked ample, and the lender overflowed it on its first call. The stack lies below the
  data, so an overflow traps and corrupts nothing. The template uses 8 KiB.
- Freeing an instance as soon as its call ended put that cost on the matching thread, about 6% of
  settling. A finished run now keeps its memory until its owner drops it elsewhere.
- A parked run's size counted 4 kB for the interpreter's stack, whose limit was 256 KiB. A hostile
  program could have held 64 times the planner's budget. The limit is now 32 KiB and the estimate 8.
