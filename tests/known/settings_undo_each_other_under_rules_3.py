"""Under rules 3, a change of settings that is left in doubt undoes another operator's.

Trigger: `admin guards --band 0.3` is held up on its way, and killed. `admin guards --jump 0.2` runs. The first
then arrives, and is run again.
Right: both are in force. With CONTROL=1 the venue runs rules 4.
"""

from relay_tools import Proxy, through
from suspects_tools import *
from venue import *


def case(venue):
    held, arrives = threading.Event(), threading.Event()

    def hold_first_request(data):
        if data[4:5] == b"\x01" and not held.is_set():
            held.set()
            arrives.wait()

    guards = lambda: venue.cli("marks")[0]["guards"]
    with Proxy(venue.base + 18, venue.base + 11, watch=hold_first_request):
        desk = through(venue, "desk", {venue.base + 11: venue.base + 18})
        line = ("admin", "guards", "--band", 0.3, "--cluster", desk, "--gateway", 1)
        first = subprocess.Popen([KESTREL, *map(str, line)])
        need(held.wait(60), "the first command sent nothing")
        first.kill()
        first.wait()
        venue.cli("admin", "guards", "--jump", 0.2)
        arrives.set()
        need(until(lambda: guards()["band"] == 300_000, 30), "the first change did not arrive")
        venue.tool(*line)
    expect("the jump that the second command set", guards()["jump"], 200_000)
    return "both changes are in force"


run(case, replica_flags=() if CONTROL else ("--rules", "3"))
