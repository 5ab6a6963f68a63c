"""A venue whose replicas' disks can be made slow or stuck.

The binary is unchanged. A preloaded library makes each fsync and fdatasync of a replica's files (not of its
witness in /dev/shm) take longer. It needs a C compiler.
"""

import subprocess

import venue as base
from venue import Venue

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static long setting(void) {
    char text[32] = {0};
    int fd = open(getenv("SYNC_MS_FILE"), O_RDONLY);
    if (fd < 0) return 0;
    if (read(fd, text, 31) < 0) text[0] = 0;
    close(fd);
    return atol(text);
}
static void delay(int fd) {
    char link[64], path[16] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 15) > 0 && !strncmp(path, "/dev/shm/kestre", 15)) return;
    long ms;
    while ((ms = setting()) < 0) usleep(20000);
    if (ms) usleep(ms * 1000);
}
int fsync(int fd) { delay(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(fd); return syscall(SYS_fdatasync, fd); }
"""
STUCK = -1


class SlowVenue(Venue):
    def found(self):
        (self.dir / "shim.c").write_text(SHIM)
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", self.dir / "shim.so", self.dir / "shim.c"],
            check=True,
        )
        super().found()

    def start_replica(self, n, *flags, env=None, file=None):
        env = {
            "LD_PRELOAD": str(self.dir / "shim.so"),
            "SYNC_MS_FILE": str(self.dir / f"sync-{n}"),
            **(env or {}),
        }
        super().start_replica(n, *flags, env=env, file=file)

    def sync_ms(self, n, ms):
        """From now on each sync of that replica takes this much longer, or with STUCK waits."""
        (self.dir / "draft").write_text(str(ms))
        (self.dir / "draft").rename(self.dir / f"sync-{n}")

    def lead(self, n):
        def leads():
            if self.leader() != n:
                self.cli("cluster", "hand-over", n, must=False)
            return self.leader() == n

        if not base.until(leads):
            raise RuntimeError(f"replica {n} does not take the lead")


def check(case, kind=SlowVenue, **options):
    base.Venue = kind
    base.check(case, **options)
