# A stranger's empty headers filled the memory

**Seen.** A review of bfbccf96 began 24 Kinesis requests on each of 400 HTTP/2 connections, with no credential. Each had 900 empty headers and no body. The node reached twice its `--memory`.

**Cause.** A header was charged for its name and its value, which were two bytes. It takes a hundred times that.

**Fix.** A request with over 100 headers gets 431 at once, as it always did in HTTP/1.1. Each of the others is charged 256 bytes more.

**Tests.** `an_http2_request_has_only_so_many_headers` and `an_empty_header_is_charged_for_what_it_takes`.

**Cost.** None that a real client meets.
