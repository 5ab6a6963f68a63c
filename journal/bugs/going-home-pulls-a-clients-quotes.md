# Going home to a slow gateway pulls a healthy client's quotes

Open. No fix has been tried, and it has no script here yet. It came with the fix for [leased clients that never went home](leased-clients-never-went-home.md).

**Found by.** An independent test of that change, three times of three.

**How it shows.** Replicas' traffic to a client's own gateway is delayed by 1.2 s. It rests a quote and runs `cancel-on-disconnect` at the other gateway. The quote is removed as `disconnected`. A delay of 0.3 s with a lease of 1 s does it two times of three.

**Cause.** The scout makes no read, and the client leaves its good connection before it has logged on at home. Nothing renews the lease meanwhile. It should stay until the new connection has renewed it.

The same change sets the client's clock from the last block of a whole buffer, which on a resume can be seconds old. That was only read; the `Welcome`'s own block should set it.
