"""A small S3 server in memory, on loopback, whose faults a case chooses. It checks no signature."""

import os
import re
import ssl
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

from harness.faults import require_namespaces

Fault = tuple[int, str] | None


class Bucket:
    """The bucket `chain`. Every program that starts later finds it in its environment."""

    def __init__(self, tls: ssl.SSLContext | None = None) -> None:
        require_namespaces()
        self.objects: dict[str, tuple[bytes, float]] = {}
        # Is given "GET", "PUT", "LIST", "DELETE" or "DELETE-MANY", and a key. May give a status and a code.
        self.fault: Callable[[str, str], Fault] = lambda verb, key: None
        # For how many seconds a listing leaves out a new object, and how many objects a page has.
        self.listing_lag, self.page = 0.0, 1000
        self.needs_checksums, self.gives_tokens = False, True
        server = ThreadingHTTPServer(("127.0.0.1", 0), type("Bound", (Handler,), {"bucket": self}))
        server.handle_error = lambda *_: None  # type: ignore[method-assign]
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ["AWS_ENDPOINT_URL"] = f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"
        os.environ.update(AWS_ACCESS_KEY_ID="tests", AWS_SECRET_ACCESS_KEY="secret", AWS_SESSION_TOKEN="")

    def listing(self, query: dict[str, str]) -> str:
        prefix, due, names = query.get("prefix", ""), time.time() - self.listing_lag, set()
        for key, (_, made) in list(self.objects.items()):
            if key.startswith(prefix) and made <= due:
                head, slash, _ = key[len(prefix) :].partition("/")
                names.add(prefix + head + slash if "delimiter" in query else key)
        rest = sorted(
            it for it in names if it > query.get("continuation-token", query.get("start-after", ""))
        )
        text = ""
        for name in rest[: self.page]:
            if name.endswith("/") and name != prefix and "delimiter" in query:
                text += f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
            else:
                size, date = len(self.objects.get(name, (b"",))[0]), "2027-01-01T00:00:00.000Z"
                facts = f"<Size>{size}</Size><LastModified>{date}</LastModified>"
                text += f"<Contents><Key>{escape(name)}</Key>{facts}</Contents>"
        if has_more := len(rest) > self.page:
            tag = "NextContinuationToken" if self.gives_tokens else "NextMarker"
            text += f"<{tag}>{escape(rest[self.page - 1])}</{tag}>"
        return (
            f"<ListBucketResult><IsTruncated>{str(has_more).lower()}</IsTruncated>{text}</ListBucketResult>"
        )


class Handler(BaseHTTPRequestHandler):
    bucket: Bucket
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_: object) -> None:
        pass

    def answer(self) -> tuple[int, bytes]:
        url, objects = urlsplit(self.path), self.bucket.objects
        key, query = unquote(url.path)[len("/chain/") :], dict(parse_qsl(url.query, True))
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        verb = "LIST" if "list-type" in query else "DELETE-MANY" if "delete" in query else self.command
        fault = self.bucket.fault(verb, key)
        if not fault and verb == "GET" and key not in objects:
            fault = 404, "NoSuchKey"
        has_checksum = any(re.match("(?i)content-md5|x-amz-(sdk-)?checksum-", it) for it in self.headers)
        if verb == "PUT" and self.bucket.needs_checksums and not has_checksum:
            fault = 400, "InvalidRequest"
        if fault:
            return fault[0], f"<Error><Code>{fault[1]}</Code></Error>".encode()
        if verb == "LIST":
            return 200, self.bucket.listing(query).encode()
        if verb == "PUT":
            objects[key] = body, time.time()
            return 200, b""
        if verb == "GET":
            return 200, objects[key][0]
        keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [escape(key)]
        for it in keys:
            objects.pop(unescape(it), None)
        done = "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in keys)
        return 200, f"<DeleteResult>{done}</DeleteResult>".encode()

    def do_GET(self) -> None:
        status, body = self.answer()
        self.send_response(status)
        self.send_header("content-length", str(len(body)))
        self.send_header("etag", '"0"')
        self.send_header("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_POST = do_DELETE = do_GET
