# KafkaJS was acknowledged on a guess about its times

**Found by** three testers of 4e9716c8, and a known issue before that.

**How it showed.** A new record that was equal to one whose send had failed, however long ago, was acknowledged at the old offset and not stored. One task's retry without a timestamp
had another's timed reading dropped and a third doubled. And after one kill, 39 batches of equal values were acknowledged at an older record's offset.

**Cause.** KafkaJS gives a retry new times, so a batch that is like an unheard one but for its times is a retry, or equal records. The gateway refused it, watched how it came back, and guessed who set the times.
Each mend of that guess had moved the error elsewhere.

**Fix.** The guess is deleted, with its clocks and its memory of refused batches. Such a batch gets the error that is true of both. When the connection has seen that error heard, the failed send
answers for the stored copy, and the next like it is stored. The row keeps the copy as *spent*, so that a retry with its very times still gets its offset.
A failed send's other batches are spent too, or each would fail another. And a request for several slots first asks whether any would contest it, so that none of it is stored meanwhile.

**Tests.** `test_a_kafkajs_record_like_one_that_had_no_answer_is_not_given_that_ones_offset`, `test_a_send_to_several_slots_is_not_stored_in_part_for_anothers_lost_answer`, and those of `row`.
Two expected failures became the first. With six tasks to a producer, each lost answer failed one send and no other.

**Cost. A KafkaJS send without timestamps now fails as probably stored when its answer is lost or it times out,** where it was acknowledged. One with timestamps is acknowledged, unless an equal record is sent meanwhile, which then fails.
On a new connection, the first request for several slots takes two more round trips to their leaders. Entries and rows at version 3 each have a new variant.
