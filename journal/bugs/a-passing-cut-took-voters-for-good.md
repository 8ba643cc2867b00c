# A passing cut took voters for good

**Found by** the audit's `long-cuts` and `long-one-way-cuts`, which were new.

Five nodes were all metadata voters, and two were cut off for 36 s. They were taken for gone. There was nobody to replace them, so the group dropped them and went
on with three. That is right: three of three can spare one more, and three of five can spare none.

But when the cut healed, the group stayed at three, and `status` said healthy. Seven nodes were left with four voters, and the next cut split those two and two.
A lost metadata majority is the one loss that has no remedy, and a cut had halved the margin against it, in silence.

We knew that a group did not grow back, and had [left it open](one-zone-had-the-votes.md). We thought that it shrank only when zones were uneven.

**Fix.** A group grows back to the size that it was founded with, five at most, a voter at a time. It begins only when there are steady nodes for all the seats, and the
whole would outlive any zone or machine. Four voters in three zones are worse than three or five, so judging each step alone would never begin.
