# Verdict: holds (connector)
"""A remote hub reads its stream through a proxy, which also probes the connector's health.

Promised (docs/connector.md): a remote hub needs a proxy, and an offer lasts 20 s. What happened: nginx holds an answer
back until its buffer is full, unless it has the header `X-Accel-Buffering: no`, so offers expired unread. This case
checks the headers that proxies obey. It also sends what they do: HEAD, and an empty `Last-Event-ID`.
"""

from files_kit import Office, verdict
from hub_kit import Hub

hub = Hub(Office(replicas=1).open(), 2)
with hub.open("format=json") as stream:
    headers = stream.headers
with hub.call("/v1/messages?follow=false", {"Last-Event-ID": ""}) as fresh:
    probe = hub.call("/healthz", {"Authorization": ""}, "HEAD")
verdict(
    headers["x-accel-buffering"] != "no" and "a proxy may buffer the stream",
    not {"no-store", "no-transform"} <= set(headers.get("cache-control", "").split(", "))
    and "it may store or compress it",
    fresh.status != 200 and f"an empty Last-Event-ID gets {fresh.status}",
    probe.status != 200 and f"HEAD /healthz gets {probe.status}",
)
