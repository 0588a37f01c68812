//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/socket"
)

// tally is what a process of viewers saw of the measured groups.
type tally struct {
	Late          []time.Duration          // for each group of pictures delivered: how long after it was whole
	Others        int                      // groups of the other tracks
	Timed         map[string]time.Duration // for each frame, if asked for: how long after it was emitted
	Problem       string                   // the first thing that went wrong
	Wrong         bool
	Refused       int   // subscriptions, before the measurement
	Packets, Acks int64 // on QUIC
}

// audience is the viewers of one process.
type audience struct {
	*job
	dialer transport.Dialer
	first  atomic.Uint64 // the first measured group; 0 until it is known

	mu        sync.Mutex
	connected []func() error // each subscribes one viewer
	tally
}

// dialSmallPackets gives a loopback connection the segment size of Ethernet.
var dialSmallPackets = (&net.Dialer{Control: func(_, _ string, c syscall.RawConn) (err error) {
	_ = c.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460) })
	return err
}}).DialContext

// runViewers connects the viewers and says so, reads the first group to measure,
// subscribes, and reports once the last has had its budget. All subscribe together,
// since a relay that is already busy would refuse the later ones.
func runViewers(j *job) error {
	a := &audience{job: j, tally: tally{Timed: map[string]time.Duration{}}}
	a.dialer = transport.Dialer{
		TLS: anyCertificate, NetDial: dialSmallPackets, StockWindows: strings.HasPrefix(j.URL, "wss:"),
		ListenPacket: func() (net.PacketConn, error) { return j.Line.open() },
	}
	join := a.joinLite
	switch scheme, _, _ := strings.Cut(j.URL, ":"); scheme {
	case "bare":
		join = a.joinBare
	case "bare-quic":
		join = a.joinBareQUIC
	case "files":
		join = a.joinFiles
	}
	var g errgroup.Group
	g.SetLimit(4)
	stride := 1
	if j.TimeFrames { // neighbours' frames come at the same moment, and would be one sample
		stride = j.Channels / j.Viewers
	}
	watched := j.watched()
	for i := range j.Viewers {
		g.Go(func() error { return join(watched(j.FirstViewer + i*stride)) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	fmt.Println("{}")
	var first uint64
	if _, err := fmt.Scan(&first); err != nil {
		return err
	}
	a.first.Store(first)
	for _, subscribe := range a.connected {
		if err := subscribe(); err != nil {
			return err
		}
	}
	for deadline := began(first + j.Groups + 2); time.Now().Before(deadline) && !a.complete(); {
		time.Sleep(50 * time.Millisecond)
	}
	a.mu.Lock()
	a.Packets, a.Acks = lineTotals.received.Load(), lineTotals.sent.Load()
	_ = json.NewEncoder(os.Stdout).Encode(&a.tally)
	a.mu.Unlock()
	select {} // the load stays on until the server has been measured
}

func (a *audience) complete() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.Late)+a.Others >= a.Viewers*a.Tracks*int(a.Groups)
}

func (a *audience) measured(seq uint64) bool {
	first := a.first.Load()
	return first != 0 && seq >= first && seq < first+a.Groups
}

// record notes the outcome of one group of pictures at one viewer.
func (a *audience) record(channel int, seq uint64, err error) { a.recordTrack(channel, 0, seq, err) }

func (a *audience) recordTrack(channel, track int, seq uint64, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case err != nil || !a.measured(seq):
	case track == 0:
		a.Late = append(a.Late, time.Since(a.whole(channel, seq)))
	default:
		a.Others++
	}
	if err != nil && (a.Problem == "" || errors.Is(err, errWrong)) {
		a.Problem = fmt.Sprintf("%.1f s into the measurement, after %d groups, in %s: %v", time.Since(began(a.first.Load()+1)).Seconds(), len(a.Late), tracks[track].name, err)
	}
	a.Wrong = a.Wrong || errors.Is(err, errWrong)
}

// noticeSubscription follows the tracks', whose IDs are their places in tracks.
var noticeSubscription = uint64(len(tracks))

func (a *audience) joinLite(channel int) error {
	s, err := connect(&a.dialer, a.URL)
	if err != nil {
		return err
	}
	var seen sync.Map
	s.Accept(func(st transport.RecvStream) {
		defer st.Stop(0)
		r := lite.NewReader(st, lite.V05)
		if kind, err := r.Type(); err != nil || kind != lite.StreamGroup {
			return
		}
		header, err := r.GroupHeader()
		if err != nil || header.Subscription >= uint64(a.Tracks) {
			_, _ = io.Copy(io.Discard, st)
			return
		}
		track := int(header.Subscription)
		if err = a.readFrames(st, r, channel, track, uint64(header.Seq)); err == nil {
			if _, twice := seen.LoadOrStore([2]uint64{header.Subscription, uint64(header.Seq)}, true); twice {
				err = fmt.Errorf("%w: a group came twice", errWrong)
			}
		}
		a.recordTrack(channel, track, uint64(header.Seq), err)
	}, func(st transport.Stream) {
		if kind, _ := st.ReadByte(); kind == lite.StreamAnnounce {
			_, _ = st.Write(lite.AnnounceOK{Hop: 1 << 40}.Append(nil))
		}
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	a.connected = append(a.connected, func() error { return a.subscribe(s, channel) })
	return nil
}

func (a *audience) subscribe(s transport.Session, channel int) error {
	if a.Notices {
		if _, err := send(s, lite.Subscribe{ID: noticeSubscription, Path: lite.NoticePath, Track: lite.NoticeTrack}.Append(nil)); err != nil {
			return err
		}
	}
	for track := range a.Tracks {
		if err := a.ask(s, channel, track); err != nil {
			return err
		}
	}
	return nil
}

// ask subscribes to a track. Until the measurement it asks again if the relay is full, as a player would.
func (a *audience) ask(s transport.Session, channel, track int) error {
	terms := lite.Terms{Ordered: true, MaxLatency: 2 * period}
	st, err := send(s, lite.Subscribe{ID: uint64(track), Path: channelPath(channel), Track: tracks[track].name, Terms: terms}.Append(nil))
	if err != nil {
		return err
	}
	go func() {
		_, err := io.Copy(io.Discard, st)
		if reset, ok := errors.AsType[*transport.StreamError](err); ok && lite.Code(reset.Code) == lite.CodeOverloaded && currentGroup() < a.first.Load() {
			a.mu.Lock()
			a.Refused++
			a.mu.Unlock()
			st.Reset(0)
			time.Sleep(period/2 + rand.N(period/2))
			if err = a.ask(s, channel, track); err == nil {
				return
			}
		}
		a.recordTrack(channel, track, 0, errors.Join(errors.New("a subscription ended"), err))
	}()
	return nil
}

func (a *audience) readFrames(st io.Reader, r *lite.Reader, channel, track int, seq uint64) error {
	w := a.track(track)
	for i := 0; ; i++ {
		_, size, err := r.FrameHeader()
		switch {
		case errors.Is(err, io.EOF) && i == w.Frames:
			return nil
		case errors.Is(err, io.EOF) || err == nil && (size != w.FrameSize || i == w.Frames):
			return fmt.Errorf("%w: at frame %d", errWrong, i)
		case err != nil:
			return err
		}
		if track == captions {
			err = w.expectEvent(st, channel, seq)
		} else {
			err = expect(st, w.frame(channel, seq, i))
		}
		if err != nil {
			return err
		}
		if a.TimeFrames && track == 0 && a.measured(seq) {
			delay := time.Since(a.emitted(channel, seq, i))
			a.mu.Lock()
			a.Timed[fmt.Sprint(channel, seq, i)] = delay
			a.mu.Unlock()
		}
	}
}

// dialTLS connects as the moq-lite viewers do, so that the server's share of the
// receiving work is the same.
func (a *audience) dialTLS() (*tls.Conn, error) {
	_, addr, _ := strings.Cut(a.URL, "://")
	conn, err := dialSmallPackets(context.Background(), "tcp", strings.TrimSuffix(addr, "/"))
	if err != nil {
		return nil, err
	}
	secure := tls.Client(socket.New(conn), anyCertificate)
	return secure, secure.Handshake()
}

func (a *audience) joinBare(channel int) error {
	conn, err := a.dialTLS()
	if err != nil {
		return err
	}
	if err := binary.Write(conn, binary.BigEndian, uint64(channel)); err != nil {
		return err
	}
	go func() {
		for err == nil {
			var seq uint64
			if err = binary.Read(conn, binary.BigEndian, &seq); err == nil {
				err = expect(conn, a.group(channel, seq))
			}
			a.record(channel, seq, err)
		}
	}()
	return nil
}

func groupFile(channel int, seq uint64) string { return fmt.Sprintf("%d-%d", channel, seq%variants) }

// joinFiles asks for each group over HTTP/1.1 as soon as it is whole.
func (a *audience) joinFiles(channel int) error {
	conn, err := a.dialTLS()
	if err != nil {
		return err
	}
	r := bufio.NewReaderSize(conn, 512)
	fetch := func(seq uint64) error {
		fmt.Fprintf(conn, "GET /%s HTTP/1.1\r\nHost: bench\r\n\r\n", groupFile(channel, seq))
		resp, err := http.ReadResponse(r, nil)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.ContentLength != int64(a.groupSize()) {
			return fmt.Errorf("%w: %s", errWrong, resp.Status)
		}
		return expect(resp.Body, a.group(channel, seq))
	}
	go func() {
		for seq := currentGroup(); err == nil; seq++ {
			sleepUntil(a.whole(channel, seq))
			err = fetch(seq)
			a.record(channel, seq, err)
		}
	}()
	return nil
}
