# Members that came and went on slow links got no records

**Found by** the audit, [beside a thin holder](readers-stayed-with-a-thin-holder.md), and by an independent test of clients, on a shared link of 300 kbit/s.

**How it showed.** Members that lived for 4 to 20 s got nothing, and nor did their successors, for up to 80 s.

**Cause.** A page is of use only when it is whole. A new member asked at once for 256 kB of each partition, and had ended or changed holders before any had come.

**Fix.** A member first asks for 16 KiB in all, and for as much more as it has received. So each page is small beside what it has already delivered.
To keep one subscription while a second is tried would not have helped on the member's own link, and was not built.

**Cost.** About ten round trips until a new member reads at full speed.

**Test.** `members_that_come_and_go_get_on_though_every_holder_is_slow`.
