# A forced seal lost more than it had said

**Found by** a review of bfbccf96, in three ways.

| how it showed | cause |
|---|---|
| `force-seal` named a survivor that was rebooting, and kept none of its 1,000 records. | A node that was down counted as a survivor for 12 s, and then as lost. The controller judged anew at each tick. |
| Run twice, it dropped what the first run had kept. | The same words also gave up a sealed partition, and a survivor that was setting its tail aside said that it lacked the file. |
| `node give-up` cut saved records off after a mere loss of power, while a second node was stopped. | The last replica had heard that node once, and waited only for the other. The seal then counted both as lost. |

**Fix.** The request carries a `Consent`: what is to be done, and which nodes it may do without. The controller refuses anything more, and waits for every other replica.
- A replica that has only just gone down makes it refuse. `--lost` ties the command to what a dry run printed.
- Giving up a sealed partition takes `--give-up-history`. An older client's request never does it.
- A log that is being set aside is counted in a report, and not named as lacking.
- A partition that waits names all its replicas that are away. So `give-up` leaves it, and says for whom. Nodes are given up one at a time, and the last one seals it.

The consent is not in the map. A new controller hears it from the request's retries, and without them it waits until the command is given again. So no stored format has changed.

**Tests.** `consent.rs`, and its mutants.

**Cost.** One more request, from version 3 on. Scripts that give up sealed partitions need the new flag.
Below version 3 the client makes the comparison, and a new controller takes a retry as consent to what is lost by then.
