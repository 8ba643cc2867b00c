"""Sends the same requests to tidelog and to Apache Kafka, and compares the answers field by field.

- `codec` and `batches` speak the protocol, by the schemas in Kafka's own jar.
- `apache` runs the broker.
- `side` is one case's conversation with either system.
- `cluster`, `topics`, `writes`, `reads`, `groups`, `transactions` and `rights` have the cases.
- `differences` compares two conversations, and reads the list in docs/kafka-differences.md.
"""
