"""Fields that say not to do something."""

from datetime import UTC, datetime

from shards import refused

RECORD = {"PartitionKey": "k", "Data": b""}


def test_a_dry_run_stores_nothing(nodes, kinesis, stream):
    with refused("ValidationException"):
        kinesis.put_record(StreamName=stream, DryRun=True, **RECORD)
    with refused("ValidationException"):
        kinesis.put_records(StreamName=stream, DryRun=True, Records=[RECORD])
    kinesis.put_record(StreamName=stream, DryRun=False, **RECORD)
    assert sum("key" in line for line in nodes.json("consume", stream, "--until-end")) == 1


def test_a_stream_with_consumers_is_deleted_only_by_force(kinesis, stream):
    arn = kinesis.describe_stream_summary(StreamName=stream)["StreamDescriptionSummary"]["StreamARN"]
    kinesis.register_stream_consumer(StreamARN=arn, ConsumerName="billing")
    for flag in [{}, {"EnforceConsumerDeletion": False}]:
        with refused("ResourceInUseException"):
            kinesis.delete_stream(StreamName=stream, **flag)
    with refused("ResourceNotFoundException"):
        kinesis.list_stream_consumers(StreamARN=arn, StreamCreationTimestamp=datetime(2020, 1, 1, tzinfo=UTC))
    kinesis.delete_stream(StreamName=stream, EnforceConsumerDeletion=True)


def test_a_stream_is_not_made_for_larger_records_than_it_would_take(kinesis, name):
    with refused("ValidationException"):
        kinesis.create_stream(StreamName=name, ShardCount=1, MaxRecordSizeInKiB=10240)
