# Behind a plain proxy, `kestrel up` showed every account

**Found by** a trial of the documents' limits.

**How it showed.** A proxy passed a stranger's request on with the gateway's address as `Host`, and no header of its own. The
stranger read an account's value without a token.

**Cause.** `up` always gave its gateways `--local-accounts`, which judges a caller by its headers. Nothing tells such a proxy from a local bot.

**Fix.** `up` makes a token of the venue's account, and puts it into the URLs that it prints and writes. The console's
pages redirect from such a URL. `up --local-accounts` gives the old behaviour. Checking the peer's user id lost: a proxy or tunnel often runs as the same user.

Under the flag, only four headers marked a request as a proxy's. Now any does that has `Forwarded`, `Via` or `IP` among the words of its name. Comparing the port in `Host` lost: the caller writes that header,
and most tunnels keep the port.

**What is left.** Under the flag, a tunnel's connection comes from loopback with the caller's own bytes, so nothing tells it from a local bot's. The only fix is to
remove the flag. That was not done, since it is off by default and serves bots whose URL cannot take a token. `tests/known/tunnel_passes_for_local.py` shows it.

**Test.** `test_by_default_only_the_token_in_its_urls_reads_accounts`.

**Cost.** A bot with a fixed URL must take it from `endpoints.json`. The token takes one key number of the venue's account. The
console hides abort messages, and a folder under rules 1 or 2 has no token until its next start after an activation.
