"""Encodes the HTTP/2 frames of gRPC calls."""

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
END_STREAM, END_HEADERS = 1, 4


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3) + bytes([frame_type, flags]) + stream_id.to_bytes(4) + payload


def encode_initial_window(size: int) -> bytes:
    return encode_frame(SETTINGS, 0, 0, b"\x00\x04" + size.to_bytes(4))


def encode_headers(stream_id: int, path: str) -> bytes:
    fields = {
        ":method": "POST",
        ":scheme": "http",
        ":authority": "localhost",
        ":path": path,
        "content-type": "application/grpc",
    }
    block = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in fields.items())
    return encode_frame(HEADERS, END_HEADERS, stream_id, block.encode())


def encode_get(stream_id: int, key: str) -> bytes:
    """key must have fewer than 128 bytes."""
    message = bytes([0x0A, len(key)]) + key.encode()
    data = b"\0" + len(message).to_bytes(4) + message
    return encode_headers(stream_id, "/etcdserverpb.KV/Range") + encode_frame(DATA, END_STREAM, stream_id, data)
