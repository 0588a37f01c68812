# Sealing a viewer's TLS records in the relay

**The problem.** Each byte was copied three times before the kernel's copy: gathered from its frames, into `crypto/tls`'s record, and into the socket's buffer.
That was 13% of a relay with one channel, and 7% of one with 200. A whole record layer of our own was [twice](fanout.md) [refused](wide-cipher.md), since it would have to follow every fix to the standard one.

**Not kept.** TLS stays the standard library's, and this is a second record layer, in which one mistake repeats a nonce. [The patch](own-records.patch) has it.

**What was built.** `transport/sealer` only seals. `crypto/tls` makes the handshake, and parses everything that a peer sends. The cipher is `crypto/cipher`'s.

- The key comes from the handshake's key log. The sequence number is never assumed: it is the one that opens a record which `crypto/tls` has just sealed. If none does, as with TLS 1.2 and ChaCha20, the connection stays with `crypto/tls`.
- What `crypto/tls` writes afterwards, an alert or the answer to a KeyUpdate, is opened and sealed again under the next number. Its own ciphertext repeats a nonce, and is never sent.
- Only a connection that has been sent a kilobyte at once gets a key, so a spare pays nothing. Links and HLS are as they were.
- TLS 1.3 puts a record's type behind its content. So a frame of 6 KB or more is kept with that byte behind it, and is sealed where it lies, behind a small record with its stream's header. Reading it from memory then overlaps with the cipher's work.

| Viewers a busy core on one channel, side by side on a busy Xeon | Before | After |
|---|---|---|
| Sealing into the socket's buffer | 2,714, 2,727 | 2,912, 3,015 |
| And sealing frames where they lie | 2,898, 2,955 | 3,108, 3,141 |

**The price.** A frame of 12.5 KB takes 0.25% more bytes on the wire, and its viewer opens two records for it. `bench/fanout`'s frames are all of that size; of real video, what is in smaller frames and most of each key frame is still copied once.
Like `crypto/tls`, it starts no KeyUpdate of its own.
