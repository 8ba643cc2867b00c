# A producer never heard of nodes that joined after it

**Found by** the audit (`replace-every-node`), in one run of three. Three nodes joined, and the three founders were
drained and stopped in turn. One producer then tried the founders for ever, in a healthy cluster.

A client asked for the members only when it connected. The producers that had to move learnt of the newcomers. The one
whose home was the last founder to go had never moved.

Asking every few seconds would cost thousands of calls a second at 50,000 gateways, and would wake idle clients.
Instead the node keeps the question open, and answers it again when nodes join, drain or are replaced. It looks once a
second, and waits a further millisecond for each of its clients. The client needed no change.

What is left: a client with nothing to send does not reconnect when its home goes. If every node that it has heard of
is replaced while it is idle, only its seeds can help. Give it names that outlive machines.

Scenario: `every_node_that_a_producer_has_heard_of_is_replaced`.
