"""A TCP relay between two of a venue's nodes, which can be cut."""

import contextlib
import socket
import threading


class Proxy:
    """Relays one loopback port to another. While `flowing` is clear, bytes wait, as on a cut link.

    `watch` sees what each client sends before it is passed on, and may hold it up.
    """

    def __init__(self, port, target, watch=None):
        self.target, self.watch, self.sockets = target, watch, []
        self.flowing, self.refusing = threading.Event(), False
        self.flowing.set()
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(OSError):
            self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.drop()
        self.flowing.set()

    def drop(self):
        """Ends the connections that are open, with whatever waits on them."""
        sockets, self.sockets = self.sockets, []
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                try:
                    if self.refusing:
                        raise ConnectionRefusedError
                    server = socket.create_connection(("127.0.0.1", self.target))
                except OSError:
                    client.close()
                    continue
                self.sockets += [client, server]
                for source, sink, watch in ((client, server, self.watch), (server, client, None)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=self.pump, args=(source, sink, watch), daemon=True
                    ).start()

    def pump(self, source, sink, watch):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if watch:
                    watch(data)
                self.flowing.wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)


def through(venue, name, ports):
    """Another host's cluster file, in which each of these ports is replaced by another."""
    text = venue.file.read_text()
    for real, relay in ports.items():
        text = text.replace(f':{real}"', f':{relay}"')
    return venue.other_file(name, text)
