"""`tidelog top` names Kafka's producers, and not the port that relays for them."""

from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer
from nodes import Nodes


def test_the_busiest_gateway_is_named_by_its_client_id(nodes: Nodes) -> None:
    nodes.tidelog("stream", "create", "hot", "--slots", 8)
    settings = {"bootstrap.servers": nodes.nodes[0]["kafka"], "partitioner": "murmur2_random"}
    gateways = {count: Producer({**settings, "client.id": f"gateway-{count}"}) for count in (1, 50)}
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(nodes.json, "top", "hot")
        while not asked.done():
            for count, gateway in gateways.items():
                for _ in range(count):
                    gateway.produce("hot", b"reading", f"van-{count}")
                assert gateway.flush(30) == 0
    [top] = asked.result()
    assert [it["key"] for it in top["keys"]] == ["van-50", "van-1"]
    assert [it["client"].partition("@")[0] for it in top["clients"]] == ["gateway-50", "gateway-1"]
