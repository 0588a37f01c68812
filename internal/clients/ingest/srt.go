package ingest

import (
	"cmp"
	"errors"
	"net"
	"strconv"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"

	"github.com/hitless/hitless/internal/clients/transmux"
)

// socketBuffer is asked of the kernel for each UDP socket, since every keyframe is a burst.
const socketBuffer = 16 << 20

func srtConfig() srt.Config {
	cfg := srt.DefaultConfig()
	cfg.UDPReceiveBufferSize = socketBuffer
	return cfg
}

// listenSRT opens a port for many senders. After an error, those that it returns must still be closed.
func listenSRT(address string) (listeners []srt.Listener, err error) {
	// A socket that shares with none fails if the port is taken, even by another ingest.
	alone, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	alone.Close()
	host, _, _ := net.SplitHostPort(address)
	address = net.JoinHostPort(host, strconv.Itoa(alone.LocalAddr().(*net.UDPAddr).Port))
	cfg := srtConfig()
	cfg.ListenerControl = sharePort
	for range srtSockets() {
		listener, err := srt.Listen("srt", address, cfg)
		if err != nil {
			return listeners, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

// CheckPassphrase refuses one that no SRT sender could use. Empty is none.
func CheckPassphrase(passphrase string) error {
	if n := len(passphrase); n > 0 && (n < 10 || n > 79) {
		return errors.New("an SRT passphrase has 10 to 79 characters")
	}
	return nil
}

// checkSRT refuses a caller whose handshake or encryption is not what the listener takes.
func checkSRT(req srt.ConnRequest, passphrase string) *refusal {
	switch {
	case req.Version() < 5: // that would get in with any passphrase
		return &refusal{malformed, srt.REJ_VERSION, errors.New("it speaks SRT's handshake 4; it needs SRT 1.4.1 or later")}
	case req.IsEncrypted() && passphrase == "":
		return &refusal{unauthorized, srt.REJ_UNSECURE, errors.New("it has a passphrase, and this port has none")}
	case !req.IsEncrypted() && passphrase != "":
		return &refusal{unauthorized, srt.REJ_UNSECURE, errors.New("it has no passphrase")}
	case passphrase != "" && req.SetPassphrase(passphrase) != nil:
		return &refusal{unauthorized, srt.REJ_BADSECRET, errors.New("its passphrase is wrong")}
	}
	return nil
}

// An srtRequest is a caller's handshake, which waits for an answer.
type srtRequest struct {
	srt.ConnRequest
	passphrase string
}

func (r srtRequest) remote() net.Addr { return r.RemoteAddr() }

func (r srtRequest) read() (order, *refusal) {
	if no := checkSRT(r.ConnRequest, r.passphrase); no != nil {
		return order{}, no
	}
	o, err := parseStreamID(r.StreamId())
	return o, refuse(malformed, err)
}

func (r srtRequest) refuse(no *refusal) { r.Reject(no.code) }

func (r srtRequest) accept(order) (sender, error) {
	conn, err := r.Accept()
	return srtSender{conn}, err
}

type srtSender struct{ conn srt.Conn }

func (s srtSender) close() { s.conn.Close() }

func (s srtSender) roundTrip() time.Duration {
	var stats srt.Statistics
	s.conn.Stats(&stats)
	return time.Duration(stats.Instantaneous.MsRTT * float64(time.Millisecond))
}

func (s srtSender) pump(out *transmux.Feed, l *line) error {
	var next circular.Number
	for first := true; ; first = false {
		p, err := s.conn.ReadPacket()
		switch reason := s.conn.CloseReason; {
		case err == nil:
		case errors.Is(reason(), srt.ErrPeerShutdown):
			return errHungUp
		default:
			return gone(cmp.Or(reason(), err))
		}
		number := p.Header().PacketSequenceNumber
		if !first && !number.Equals(next) {
			l.lost.Add(int64(next.Distance(number)))
			out.Lost(int(next.Distance(number)))
		}
		next = number.Inc()
		l.count(len(p.Data()))
		err = out.Datagram(p.Data())
		if p.Decommission(); err != nil {
			return err
		}
	}
}
