"""Gives a stream each `key_expiry` that it is sent, and answers it. See ../README.md."""

import json
import sys

import tidelog

client = tidelog.Client()
print(json.dumps({"note": "ready"}), flush=True)
for number, line in enumerate(map(json.loads, sys.stdin)):
    try:
        client.configure_stream(sys.argv[2], key_expiry=line["value"])
        print(json.dumps({"line": number, "outcome": "saved"}), flush=True)
    except tidelog.TidelogError as error:
        print(json.dumps({"line": number, "outcome": "unknown", "reason": str(error)}), flush=True)
