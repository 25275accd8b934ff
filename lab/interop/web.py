"""One HTTP call with a JSON answer."""

import base64
import http.client
import json
from typing import Any

from machines import Failure, expect

Json = Any
# Longer than a payment waits while the blocks up to its expiry are mined.
TIMEOUT_S = 1200


def call(
    host: str,
    path: str,
    body: str | None,
    login: str = "",
    kind: str = "application/json",
    method: str = "",
    timeout_s: float = TIMEOUT_S,
    macaroon: bytes = b"",
) -> Json:
    """Returns the first line of the answer, which is also the first message of a stream."""
    headers = {"Content-Type": kind}
    if login:
        headers["Authorization"] = f"Basic {base64.b64encode(login.encode()).decode()}"
    if macaroon:
        headers["Grpc-Metadata-macaroon"] = macaroon.hex()
    connection = http.client.HTTPConnection(host, timeout=timeout_s)
    try:
        method = method or ("GET" if body is None else "POST")
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        line = answer.readline().decode()
    except (OSError, http.client.HTTPException) as error:
        raise Failure(f"{host}{path}: {error!r}") from error
    finally:
        connection.close()
    expect(answer.status < 300, f"{host}{path}: {line.strip()}")
    return json.loads(line)
