package state

import (
	"encoding/binary"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// sendRun is sendPacket for as many full packets as may go now, if they would have only the next bytes of one stream.
// That is nearly all of a group of video. Any repair, and the stream's last packet, are left to sendPacket.
func (c *Conn) sendRun(now time.Duration, b []byte, size int, mark packet.ECN) []byte {
	const offsetSize, offsetTag, offsetLimit = 4, 2 << 30, 1 << 30 // a varint of one width keeps the packets alike
	s, app := c.queue.first, &c.app
	if s == nil || s.behind != nil || len(s.out.lost) > 0 || s.sendErr != nil || s.stopDue || s.windowDue || s.out.end >= offsetLimit ||
		c.hasOwnFrames() || app.ackAt != 0 || c.probes > 0 {
		return b
	}
	var room [64]byte
	header := packet.AppendShort(room[:0], c.path.id.id.Bytes(), c.keys.sealPhase)
	numberAt := len(header)
	count := min(int64((BatchSize-len(b))/size), c.nextSkip-app.next)
	header = packet.AppendNumber(header, app.next+count, app.acked)
	framesAt := len(header)
	header = packet.Append(header, packet.Stream|packet.WithOffset, s.id)
	length := int64(size - len(header) - offsetSize - packet.TagSize)
	offset, ready := s.out.next(s.credit())
	if count = min(count, (ready-1)/length); count <= 0 || !c.mayAsk(now) {
		return b
	}
	count = c.sender.OnRunSent(now, app.next, count, int64(size))
	app.history.add(record{
		number: app.next, sentAt: now, kind: packet.Stream, stream: s.id, offset: offset,
		length: uint16(length), size: uint16(size), more: uint8(count - 1), marked: mark != packet.NotECT,
	})
	for range count {
		for i, number := framesAt-1, app.next; i >= numberAt; i, number = i-1, number>>8 {
			header[i] = byte(number)
		}
		p := binary.BigEndian.AppendUint32(append(b[len(b):], header...), offsetTag|uint32(s.out.sent))
		app.seal.Seal(s.out.take(p, s.out.sent, length), numberAt, framesAt, app.next)
		b = b[:len(b)+size]
		app.next++
	}
	c.credit.used += count * length
	c.unsent -= count * length
	c.inFlight += count * int64(size)
	c.stats.Sent += uint64(count)
	app.askedAt, c.askedAt = now, sooner(c.askedAt, now)
	return b
}
