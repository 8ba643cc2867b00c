"""What a restore says of records whose transactions had not ended in the store."""

from pathlib import Path

from test_restores import archive, cluster, spoil_tails
from test_transactions import begin


def test_a_restore_lists_the_records_whose_marker_was_not_archived(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("pay", 1)
        site.nodes.produce(topic, [("account", "decided")])
        archive(site, topic)
        slow = begin(site, topic, "undecided")
        archive(site, topic)
        site.nodes.produce(topic, [("account", "later")])
        archive(site, topic)
        slow.commit_transaction(60)
        del slow
    spoil_tails(tmp_path / "store")
    with cluster(tmp_path / "new", "--restore", store) as site:
        lost = site.nodes.json("init", "--restore", store)[0]["restored"]["lost"]
        assert min(it["from_offset"] for it in lost if it["stream"] == topic) == 1
