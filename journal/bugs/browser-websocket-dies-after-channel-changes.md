# The browser library's WebSocket gets nothing more after some changes of channel

**Found by** a review of viewers' sessions and the transports.

**How it showed.** On a line of 12 Mbit/s and 80 ms, after 8 to 17 changes, it had no group for 3 s or more and then needed a new connection.

**Cause.** @moq/qmux 0.3.3 never credits the session's window with bytes that arrive for a stream that it has stopped.

**Fix.** The library makes the QMux session itself (`web/src/dial.ts`), with a session window of 2^60 bytes, and races it against WebTransport. Each stream's window still bounds what is unread.

**Test.** "a WebSocket outlasts many groups that are given up half-way", in `test/interop/library-lasting.test.ts`.

**Cost.** @moq/qmux is a direct dependency. On WebSocket the library offers only moq-lite-05.
