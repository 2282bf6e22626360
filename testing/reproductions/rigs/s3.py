"""A small S3 in memory, on loopback, with faults that a case can switch on."""

import email.utils
import http.server
import os
import re
import threading
import time
import urllib.parse
import zlib


class Store(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects = {}
        self.downloaded = 0
        self.page = 1000
        self.has_version_2 = True  # Of ListObjects. A store without it ignores its parameters.
        self.honours_conditions = True
        self.write_lock = threading.Lock()
        self.intercept = lambda method, key, query: None  # May return the status and body to answer with.
        self.screen = lambda method, headers: None  # Likewise.
        os.environ.update(
            AWS_ACCESS_KEY_ID="test",
            AWS_SECRET_ACCESS_KEY="test",
            AWS_REGION="us-east-1",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.server_port}",
        )
        self.repo = f"--repo s3://bucket --key-file {os.getcwd()}/key{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Clients that give up close their connections."""

    def listing(self, query):
        is_version_2 = self.has_version_2 and "list-type" in query
        after = (query.get("continuation-token") or query.get("start-after")) if is_version_2 else query.get("marker")
        found = sorted(
            it
            for it in list(self.objects.items())
            if it[0].startswith(query.get("prefix", "")) and it[0] > (after or "")
        )
        page = found[: min(self.page, int(query.get("max-keys", 1000)))]
        text = f"<IsTruncated>{str(len(page) < len(found)).lower()}</IsTruncated><Name>bucket</Name>"
        text += f"<Prefix>{query.get('prefix', '')}</Prefix><MaxKeys>{self.page}</MaxKeys>"
        text += f"<KeyCount>{len(page)}</KeyCount>" if is_version_2 else f"<Marker>{after or ''}</Marker>"
        if page and len(page) < len(found):
            tag = "NextContinuationToken" if is_version_2 else "NextMarker"
            text += f"<{tag}>{page[-1][0]}</{tag}>"
        for key, (body, made, etag) in page:
            text += (
                f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><ETag>{etag}</ETag>"
                f"<LastModified>{time.strftime('%FT%TZ', time.gmtime(made))}</LastModified></Contents>"
            )
        return f"<ListBucketResult>{text}</ListBucketResult>".encode()


def error(code):
    return f"<Error><Code>{code}</Code></Error>".encode()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in ({"Content_Length": len(body)} | headers).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD":
            self.server.downloaded += len(body)
            self.wfile.write(body)

    def serve(self):
        url, objects = urllib.parse.urlsplit(self.path), self.server.objects
        key, query = urllib.parse.unquote(url.path)[len("/bucket/") :], dict(urllib.parse.parse_qsl(url.query, True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if answer := self.server.screen(self.command, self.headers) or self.server.intercept(self.command, key, query):
            self.reply(*answer)
        elif self.command == "PUT":
            self.store(key, body)
        elif self.command == "DELETE":
            objects.pop(key, None)
            self.reply(204)
        elif self.command == "POST" and "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for key in keys:
                objects.pop(key, None)
            self.reply(
                200,
                f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>".encode(),
            )
        elif self.command == "POST":
            self.reply(501, error("NotImplemented"))
        elif not key:
            self.reply(200, self.server.listing(query))
        elif key not in objects:
            self.reply(404, error("NoSuchKey"))
        else:
            self.send_object(*objects[key])

    def store(self, key: str, body: bytes) -> None:
        """A condition and its write are one step."""
        conditions = self.headers if self.server.honours_conditions else {}
        wanted, etag = conditions.get("If-Match"), f'"{zlib.crc32(body)}"'
        with self.server.write_lock:
            found = self.server.objects.get(key)
            if wanted and not found:
                return self.reply(404, error("NoSuchKey"))
            if found and (conditions.get("If-None-Match") == "*" or wanted not in (None, found[2])):
                return self.reply(412, error("PreconditionFailed"))
            self.server.objects[key] = (body, time.time(), etag)
        self.reply(200, ETag=etag)

    def send_object(self, body, made, etag):
        headers = {"Last_Modified": email.utils.formatdate(made, usegmt=True), "ETag": etag}
        asked = re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers.get("Range", ""))
        if not asked:
            return self.reply(200, body, **headers)
        first = int(asked[1]) if asked[1] else max(0, len(body) - int(asked[2]))
        part = body[first : int(asked[2]) + 1 if asked[1] and asked[2] else None]
        self.reply(206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(body)}", **headers)

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = serve
