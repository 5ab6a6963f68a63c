# Any text passed for a host

**Found by** a trial of the files that users write, as people save and type them.

**How it showed.** With `http = "http://127.0.0.1:7301"` in the cluster file, or a space before the colon, a gateway listened on every interface
instead of loopback. `init --replicas 'r1;r2;r3'` founded a venue of one replica.

The same trial found messages that did not name their cause: a no-break space in a key file or a scenario, any fault in a key file
(no line), a title above a markets file (an unknown market, from nowhere), and quotes around money in a call's JSON.

**Cause.** What is not an IP address was taken for a name, and a node with a name listens everywhere. Only `init` checked hosts, and only for three characters.

**Fix.** `Address::new` takes a name or an IP address and nothing else, for files and flags alike. The three kinds of TOML file share one report.

**Tests.** `what_is_no_host_is_refused_and_not_taken_for_a_name`, `a_no_break_space_is_named_in_every_file_and_no_secret_is_quoted`,
`a_title_that_is_taken_for_a_market_is_pointed_to`.

**Cost.** A cluster file with such a host must be put right before this release reads it.
