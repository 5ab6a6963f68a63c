# A replica's service would stay down after SIGHUP

**Found by** sending SIGHUP to nodes, and reading systemd's manual.

**How it showed.** A replica and a gateway died of the signal, and lost nothing. By the manual, the replica's service would not have been restarted.

**Cause.** `Restart=on-failure` counts a death by SIGHUP or SIGINT as a clean end.

**Fix.** The service file forces a restart after both.

**Test.** None, since the tests run no systemd. `systemd-analyze verify` accepts the setting.

**Cost.** None.
