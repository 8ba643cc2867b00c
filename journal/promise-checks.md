# Checks of the promises

[The audit](../audit/README.md) is held against [the checklist](../audit/CHECKLIST.md) after each batch of fixes, by someone who wrote none of the system.
