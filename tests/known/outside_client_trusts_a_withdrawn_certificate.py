"""A client that knows only the authority takes a withdrawn `tool.pem` for a gateway's certificate.

Trigger: replace `tool.pem` as if it were stolen, and show the old one to a client that trusts the
authority and checks no name, as QuickFIX does.
Right: the client refuses it. With CONTROL=1 the authority is replaced too.
Shows: the client accepted the withdrawn certificate
"""

import contextlib
import ssl
import tomllib

from suspects_tools import *
from venue import *


def case(venue: Venue) -> str:
    old = (venue.dir / "keys/tool.pem").rename(venue.dir / "stolen.pem")
    venue.tool("init", venue.dir)
    for step in ["new-authority", "renew", "retire"] if CONTROL else []:
        venue.tool("certs", step, venue.dir)
    thief = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    thief.load_cert_chain(old)
    firm = ssl.create_default_context(cadata=tomllib.loads(venue.file.read_text())["authority"])
    firm.check_hostname = False
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    client, server = firm.wrap_bio(back, there), thief.wrap_bio(there, back, server_side=True)
    try:
        for end in (client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
        client.do_handshake()
    except ssl.SSLCertVerificationError:
        return "the client refused it"
    raise Wrong("the client accepted the withdrawn certificate")


run(case)
