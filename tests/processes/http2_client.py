"""A gRPC connection whose script decides when each HTTP/2 frame is sent."""

import socket
import struct
from collections import namedtuple

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
CANCEL = 8

Frame = namedtuple("Frame", "kind flags stream_id payload")


class Connection:
    """Its receive window is 65,535 bytes, until the script sends a WINDOW_UPDATE."""

    def __init__(self, address):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, port), timeout=40)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader, self.last_stream_id = self.socket.makefile("rb"), -1
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send_frame(SETTINGS, 0, 0, b"")

    def send_frame(self, kind, flags, stream_id, payload):
        header = struct.pack(">IBBI", len(payload), kind, flags, stream_id)[1:]
        self.socket.sendall(header + payload)

    def open_stream(self, method):
        """Sends only the headers of a call, and returns its stream ID."""
        return self.open_path(f"/torpor.v1.Torpor/{method}", {})

    def open_path(self, path, metadata):
        self.last_stream_id += 2
        headers = {
            ":method": "POST",
            ":scheme": "http",
            ":authority": "localhost",
            ":path": path,
            "content-type": "application/grpc",
            **metadata,
        }
        block = "".join(
            f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in headers.items()
        )
        self.send_frame(HEADERS, END_HEADERS, self.last_stream_id, block.encode())
        return self.last_stream_id

    def start_call(self, method, request):
        """Returns the stream ID of the call."""
        self.open_stream(method)
        message = struct.pack(">BI", 0, request.ByteSize()) + request.SerializeToString()
        self.send_frame(DATA, END_STREAM, self.last_stream_id, message)
        return self.last_stream_id

    def read_frame(self):
        length, kind, flags, stream_id = struct.unpack(">IBBI", b"\0" + self.reader.read(9))
        if kind == SETTINGS and not flags & ACK:
            self.send_frame(SETTINGS, ACK, 0, b"")
        return Frame(kind, flags, stream_id, self.reader.read(length))

    def read_until(self, predicate):
        while not predicate(frame := self.read_frame()):
            pass
        return frame


def has_trailers(frame):
    return frame.kind == HEADERS and bool(frame.flags & END_STREAM)
