# A long first request was taken for a handshake

**How it showed.** `test_a_signature_covers_the_whole_request` failed once in CI: a node hung up on a request of 22 kB.

**Cause.** [Our bound on handshakes](handshakes-and-small-requests-filled-memory.md) is 8 KiB. The TLS library goes on reading until it has a whole record or must wait, and only then says that the handshake is complete. So a long request that arrived together with the handshake's end was counted as part of it. The HTTP and Kafka ports share this code. The native port counts only while the handshake lasts.

**Fix.** At the limit, the read waits once. A handshake that is complete then ends, and one that is not is refused at its next read.

**Test.** `test_a_long_request_that_comes_with_the_end_of_the_handshake_is_answered` sends both in one write. Without the fix the connection is reset.

**Cost.** One more poll at the limit.

**A second reader** found that nobody can hold more by it. The wait reads nothing, happens once, and is followed by the refusal unless the handshake is complete.
On a real node, 200 unfinished handshakes of 8,191 bytes were kept on each port, at under 30 kB each. Of 200 each at 8,192, 8,193, 12,288 and 48,015 bytes, none was.
