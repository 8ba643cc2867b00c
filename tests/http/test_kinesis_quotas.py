"""A write quota doubles no record of the KPL's."""

import contextlib

from botocore.client import BaseClient
from botocore.exceptions import ClientError, ReadTimeoutError
from nodes import SecuredNodes


def test_the_kpl_is_refused_what_its_quota_would_hold_for_too_long(secured: SecuredNodes, name: str) -> None:
    secured.kinesis(credential=secured.admin).create_stream(StreamName=name, ShardCount=1)
    tenant = secured.issue(name, "--produce", name, "--write-quota", "20kB")
    # This is answered only once the node knows the credential.
    secured.kinesis(credential=tenant).describe_stream_summary(StreamName=name)
    kpl = secured.kinesis(credential=tenant, user_agent_extra="KinesisProducerLibrary")
    keys = [f"van-{it}" for it in range(30)]
    answer = kpl.put_records(
        StreamName=name, Records=[{"PartitionKey": it, "Data": "x" * 10_000} for it in keys]
    )
    errors = [it.get("ErrorCode") for it in answer["Records"]]
    assert errors == [None] * 3 + ["ProvisionedThroughputExceededException"] * 27
    stored = [it["key"] for it in secured.json("consume", name, "--until-end") if "key" in it]
    assert stored == keys[:3]


def test_a_record_that_the_quota_holds_until_the_kpl_hangs_up_is_stored_once(
    secured: SecuredNodes, name: str
) -> None:
    secured.kinesis(credential=secured.admin).create_stream(StreamName=name, ShardCount=1)
    tenant = secured.issue(name, "--produce", name, "--write-quota", "1kB")
    secured.kinesis(credential=tenant).put_record(StreamName=name, PartitionKey="small", Data="x")
    kpl, hasty = (
        secured.kinesis(credential=tenant, user_agent_extra="KinesisProducerLibrary", read_timeout=it)
        for it in (60, 2)
    )

    def is_confirmed(client: BaseClient, key: str) -> bool:
        with contextlib.suppress(ClientError, ReadTimeoutError):
            return bool(client.put_record(StreamName=name, PartitionKey=key, Data="x" * 500_000))
        return False

    held = next(it for it in range(20) if not is_confirmed(hasty, str(it)))
    secured.tidelog("credential", "quota", tenant[0], "--write-quota", "off")
    assert any(is_confirmed(kpl, str(held)) for _ in range(20))
    stored = [it["key"] for it in secured.json("consume", name, "--until-end") if "key" in it]
    assert stored == ["small", *map(str, range(held + 1))]
