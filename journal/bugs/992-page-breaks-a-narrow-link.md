# On a narrow link, one history page broke the connection between two gateways

An independent test searched the history over 1 Mbit/s. The page never arrived, and 3 of 7 forwarded fuel cuts got 503.

**Cause.** HTTP/2's keep-alive allowed 1 s for the answer to a ping, which queued behind the page.

**Fix.** The keep-alive is deleted. The connection below it ends after 1.25 s without any byte, and an idle side sends an empty frame every 250 ms.

**Limit.** A forwarded reply still queues behind a page that is on its way.

**Test.** `test_large_page_does_not_break_a_narrow_link`.
