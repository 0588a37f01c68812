// Package rtmp is the receiving end of RTMP and Enhanced RTMP: it takes one published stream, and yields its access units.
package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"time"
)

const (
	handshakeSize = 1536
	// A sender may make a connection hold this much before it is let in, and afterwards. No message is over 16 MiB.
	maxUnadmitted, maxAdmitted = 64 << 10, 17 << 20
	// Some encoders stall unless they are acknowledged, though they never ask for it. One that asks gets it more often.
	ackWindow, leastAckWindow = 1 << 20, 4 << 10
	// streamID is that of the only stream that a connection has.
	streamID = 1

	eventStreamBegin, eventPing, eventPong = 0, 6, 7
)

var (
	// ErrNotRTMP means that a connection did not open with RTMP's handshake.
	ErrNotRTMP = errors.New("this is not RTMP")
	// ErrUnpublished means that the sender has stopped on purpose.
	ErrUnpublished = errors.New("the sender has stopped")
	errPlay        = errors.New("this port takes senders, and has nothing to play")
)

// Conn is a sender's connection. Its caller sets any deadlines.
type Conn struct {
	// Path and Query are those of the URL, however the sender divided it between application and stream name.
	Path, Query string

	socket          io.ReadWriter
	chunks          *chunkReader
	received, acked uint32 // in bytes; they wrap, as on the wire
	window          uint32
	app             string

	last    uint32 // the latest timestamp, as sent
	elapsed time.Duration
	timed   bool
	videos  map[int]*videoFormat
	units   []Unit
}

// Accept runs a connection until its sender asks to publish. The caller then calls Start or Refuse.
func Accept(socket io.ReadWriter) (*Conn, error) {
	c := &Conn{socket: socket, window: ackWindow, videos: map[int]*videoFormat{}}
	in := bufio.NewReaderSize(acknowledger{c}, 16<<10)
	if err := c.handshake(in); err != nil {
		return nil, err
	}
	c.chunks = newChunkReader(in, maxUnadmitted)
	for {
		m, err := c.chunks.next()
		if err != nil {
			return nil, err
		}
		if name, err := c.obey(m); err != nil || name == "publish" {
			return c, err
		}
	}
}

// handshake is the plain one, which every sender falls back to when the server's version is 0.
func (c *Conn) handshake(in *bufio.Reader) error {
	if version, err := in.ReadByte(); err != nil || version != 3 {
		return ErrNotRTMP
	}
	reply := make([]byte, 1+2*handshakeSize)
	reply[0] = 3
	if _, err := io.ReadFull(in, reply[1+handshakeSize:]); err != nil {
		return ErrNotRTMP
	}
	if _, err := c.socket.Write(reply); err != nil {
		return err
	}
	_, err := in.Discard(handshakeSize)
	return err
}

// Start tells the sender to begin.
func (c *Conn) Start() error {
	c.chunks.limit = maxAdmitted
	return c.send(event(eventStreamBegin, streamID), status("status", "NetStream.Publish.Start", "publishing"))
}

// Refuse tells the sender why it may not.
func (c *Conn) Refuse(reason string) error {
	return c.send(status("error", "NetStream.Publish.Denied", reason))
}

// Received returns how many bytes have come, modulo 2^32.
func (c *Conn) Received() uint32 { return c.received }

// Read returns the next units, which are good until the next call.
func (c *Conn) Read() ([]Unit, error) {
	for c.units = c.units[:0]; len(c.units) == 0; {
		m, err := c.chunks.next()
		if err != nil {
			return nil, err
		}
		name, err := c.obey(m)
		if name == "FCUnpublish" || name == "deleteStream" || name == "closeStream" {
			err = ErrUnpublished
		}
		if err != nil {
			return nil, err
		}
		c.readMedia(m)
	}
	return c.units, nil
}

// obey answers a message that is not media, and returns its name if it is a command. It skips what it doesn't know.
func (c *Conn) obey(m message) (name string, err error) {
	body := cursor{rest: m.body}
	switch m.kind {
	case typeAckWindow:
		c.window = min(max(uint32(body.number(4)), leastAckWindow), ackWindow)
	case typeUserControl:
		if body.number(2) == eventPing {
			err = c.send(event(eventPong, uint32(body.number(4))))
		}
	case typeCommandAMF3: // a zero, and then AMF0
		body.bytes(1)
		fallthrough
	case typeCommand:
		values := append(readValues(body.rest[:min(len(body.rest), maxUnadmitted)]), nil, nil, nil, nil)
		name, _ = values[0].(string)
		err = c.command(name, values[1], values[2], values[3])
	}
	return name, err
}

func (c *Conn) command(name string, transaction, properties, argument any) error {
	result := func(values ...any) message {
		return message{kind: typeCommand, body: appendValues(appendValues(nil, "_result", transaction), values...)}
	}
	switch name {
	case "connect":
		o, _ := properties.(object)
		c.app, _ = o["app"].(string)
		window := binary.BigEndian.AppendUint32(nil, 8*ackWindow)
		return c.send(message{kind: typeAckWindow, body: window}, message{kind: typeBandwidth, body: append(window[:4:4], 2)}, result(
			object{"fmsVer": "FMS/3,0,1,123", "capabilities": 31.0},
			object{"level": "status", "code": "NetConnection.Connect.Success", "description": "connected", "objectEncoding": 0.0}))
	case "releaseStream", "FCPublish":
		return c.send(result(nil))
	case "createStream":
		return c.send(result(nil, float64(streamID)))
	case "publish":
		stream, _ := argument.(string)
		appPath, appQuery, _ := strings.Cut(c.app, "?")
		path, query, _ := strings.Cut(stream, "?")
		c.Path, c.Query = strings.Trim(appPath+"/"+path, "/"), strings.Trim(appQuery+"&"+query, "&")
	case "play":
		return errors.Join(errPlay, c.send(status("error", "NetStream.Play.Failed", errPlay.Error())))
	}
	return nil
}

func status(level, code, description string) message {
	info := object{"level": level, "code": code, "description": description}
	return message{kind: typeCommand, stream: streamID, body: appendValues(nil, "onStatus", 0.0, nil, info)}
}

func event(kind byte, value uint32) message {
	return message{kind: typeUserControl, body: binary.BigEndian.AppendUint32([]byte{0, kind}, value)}
}

func (c *Conn) send(messages ...message) error {
	var b []byte
	for _, m := range messages {
		b = appendMessage(b, m)
	}
	_, err := c.socket.Write(b)
	return err
}

// An acknowledger reads the socket, and acknowledges each window of bytes.
type acknowledger struct{ *Conn }

func (c acknowledger) Read(b []byte) (int, error) {
	n, err := c.socket.Read(b)
	if c.received += uint32(n); c.received-c.acked >= c.window && err == nil {
		c.acked = c.received
		err = c.send(message{kind: typeAck, body: binary.BigEndian.AppendUint32(nil, c.received)})
	}
	return n, err
}
