package e2e

import (
	"context"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go/quicvarint"
	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

var everyFlood = flag.Duration("floods", 0, "run every kind of flood, each for so long, and require that a viewer skips nothing meanwhile; it needs four idle cores")

// floods make the hog of each kind, at a relay where "free" is public. Those marked quick run by default.
var floods = []struct {
	name  string
	quick bool
	hog   func(o *operated, source string) hog
}{
	{"no token/TLS", true, func(o *operated, _ string) hog { return o.sessionHog("tls", "", unfinishedRequests(590)) }},
	{"no token/TLS, ended streams", false, func(o *operated, _ string) hog { return o.sessionHog("tls", "", endedStreams) }},
	{"no token/QUIC", false, func(o *operated, _ string) hog { return o.sessionHog("moql", "", unfinishedRequests(300)) }},
	{"no token/QUIC, ended streams", false, func(o *operated, _ string) hog { return o.sessionHog("moql", "", endedStreams) }},
	{"no token/QUIC, implied streams", false, func(o *operated, _ string) hog { return o.quicHog(transport.Lite05, nil) }},
	{"no token/QUIC, frames of a byte", false, func(o *operated, _ string) hog { return o.crumbHog(1) }},
	{"no token/QUIC, small frames", false, func(o *operated, _ string) hog { return o.crumbHog(128) }},
	{"no token/QUIC, half a hello", false, func(o *operated, _ string) hog { return o.halfHelloHog() }},
	{"no token/HTTP2, pings", false, func(o *operated, _ string) hog { return o.deafHog(http2Pings(11), "h2") }},
	{"no token/HTTP2, pings that are answered", false, func(o *operated, _ string) hog { return o.tcpHog(http2Pings(200), "h2") }},
	{"no token/HTTP1", false, func(o *operated, _ string) hog { return o.tcpHog(unfinishedHTTP1(), "http/1.1") }},
	{"no token/HTTP2, refused", false, func(o *operated, _ string) hog { return o.tcpHog(unreadHTTP2("/hls/news/one/index.m3u8", 10), "h2") }},
	{"no token/HTTP2, headers too large", true, func(o *operated, _ string) hog { return o.tcpHog(unreadHTTP2("/readyz", 12), "h2") }},
	{"no token/HTTP3", true, func(o *operated, _ string) hog { return o.quicHog("h3", quicvarint.Append([]byte{1}, 16000)) }},
	{"viewers/TLS", false, func(o *operated, _ string) hog { return o.sessionHog("tls", "/", unfinishedRequests(4000)) }},
	{"viewers/TLS, pings", false, func(o *operated, _ string) hog { return o.deafHog(qmuxPings(10), transport.Lite05) }},
	{"viewers/WebSocket", false, func(o *operated, _ string) hog { return o.sessionHog("wss", "/", unfinishedRequests(4000)) }},
	{"viewers/QUIC", false, func(o *operated, _ string) hog { return o.sessionHog("moql", "/", unfinishedRequests(300)) }},
	{"viewers/QUIC, idle", false, func(o *operated, _ string) hog { return o.sessionHog("moql", "/", unfinishedRequests(0)) }},
	{"viewers/WebTransport", true, func(o *operated, _ string) hog { return o.sessionHog("https", "/", unfinishedRequests(300)) }},
	{"viewers/HLS, unread", false, func(o *operated, _ string) hog { return o.tcpHog(unreadHTTP2(o.hlsChannel()(), 0), "h2") }},
	{"viewers/HLS, waiting", false, func(o *operated, _ string) hog {
		return o.tcpHog(unreadHTTP2(later(o.hlsChannel()(), 6), 10), "h2")
	}},
	{"sources/TLS", false, func(o *operated, source string) hog { return o.sessionHog("tls", source, unfinishedRequests(4000)) }},
	{"sources/WebTransport", false, func(o *operated, source string) hog { return o.sessionHog("https", source, unfinishedRequests(300)) }},
	{"all at once", false, everyHog},
}

func everyHog(o *operated, source string) hog {
	hogs := []hog{
		o.tcpHog(unreadHTTP2("/readyz", 12), "h2"), o.tcpHog(unfinishedHTTP1(), "http/1.1"), o.quicHog("h3", quicvarint.Append([]byte{1}, 16000)),
		o.sessionHog("wss", "/", unfinishedRequests(200)), o.sessionHog("moql", "/", unfinishedRequests(200)), o.sessionHog("tls", source, unfinishedRequests(200)),
	}
	return func(ctx context.Context) error { return hogs[rand.N(len(hogs))](ctx) }
}

// later returns the path of the segment that comes n after another.
func later(segment string, n int) string {
	parts := regexp.MustCompile(`^(.*\.)(\d+)\.m4s$`).FindStringSubmatch(segment)
	seq, _ := strconv.Atoi(parts[2])
	return fmt.Sprint(parts[1], seq+n, ".m4s")
}

func (o *operated) number(relay, metric string) float64 {
	n, _ := strconv.ParseFloat(o.metric(relay, metric), 64)
	return n
}

// letsIn checks that a viewer, a source, a peer and a health check all get into relay "a", which has news/one.
func (o *operated) letsIn(token string) {
	o.t.Helper()
	for _, scheme := range []string{"tls", "moql"} {
		mesh := o.reach(token)
		mesh.Relays = []string{scheme + "://" + o.Relay("a").Addr}
		meshtest.Eventually(o.t, func() error {
			if ok, got := o.firstEvent("news/one", mesh, 10*time.Second); !ok {
				return fmt.Errorf("a new viewer on %s got %s", scheme, got)
			}
			return nil
		})
	}
	o.publish("news/two", "main", 0, o.reach(token, "a"))
	o.Relay("b").Kill()
	o.Restart("b")
	o.WaitRoutes("b", "news/two", 1)
	meshtest.Eventually(o.t, func() error {
		_, err := o.getPublic(o.httpClient(false), "/readyz")
		return err
	})
}

func TestFloodsNeitherFillARelayNorKeepOthersOut(t *testing.T) {
	for _, f := range floods {
		if !f.quick && *everyFlood == 0 {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			o := operateIn1GiB(t, "public: [free]", "a,b")
			token := o.run("token", "--publish", "/", "--watch", "/")
			o.publish("news/one", "main", 0, o.reach(token, "a"))
			o.WaitRoutes("a", "news/one", 1)
			viewer := o.follow("news/one", o.reach(token, "a"))
			viewer.playsOn(1)
			h := f.hog(o, "/?jwt="+o.run("token", "--publish", "van"))

			stop := o.flood(h, 1, 1)
			time.Sleep(*everyFlood / 4)
			alone := o.peak("a")
			stop()
			stop = o.flood(h, 4, math.MaxInt64)
			if time.Sleep(*everyFlood); *everyFlood == 0 {
				meshtest.Eventually(t, func() error {
					if n := o.number("a", "hitless_connections_evicted_total"); n < 50 && !o.Relay("a").Exited() {
						return fmt.Errorf("only %v connections have given way", n)
					}
					return nil
				})
			}
			o.mustLive("a", "many connections")
			o.letsIn(token)
			if *everyFlood > 0 {
				viewer.playsOn(2)
			}
			t.Logf("one connection: %d MiB; %d: %d MiB; %v gave way; a viewer was at most %v late",
				alone, stop(), o.peak("a"), o.number("a", "hitless_connections_evicted_total"), worstLateness(viewer).Round(time.Millisecond))
		})
	}
}

func (o *operated) limitFiles(n uint64) {
	o.check(unix.Prlimit(o.Relay("a").Pid(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: n, Max: n}, nil))
}

// The hogs claim to be sources, who may use the most files.
func TestFloodOfIdleConnectionsLeavesFilesForOthers(t *testing.T) {
	o := operateAlone(t, "", "a,b")
	token := o.run("token", "--publish", "/", "--watch", "/")
	o.publish("news/one", "main", 0, o.reach(token, "a"))
	o.WaitRoutes("a", "news/one", 1)
	o.limitFiles(200)
	h := o.tcpHog([]byte("GET /readyz HTTP/1.1\r\nHost: a\r\n\r\n"), "http/1.1", "hitless-publish")
	for range 300 {
		_ = h(t.Context())
	}
	// They would be kept for a minute.
	began := time.Now()
	if o.letsIn(token); time.Since(began) > 30*time.Second {
		t.Errorf("the others got in after %v", time.Since(began))
	}
}

func TestFloodOfSessionsThatOnceWatchedLeavesFilesForOthers(t *testing.T) {
	o := operateAlone(t, "", "a,b")
	token := o.run("token", "--publish", "/", "--watch", "/")
	o.publish("news/one", "main", 0, o.reach(token, "a"))
	o.follow("news/one", o.reach(token, "a")).playsOn(2)
	o.limitFiles(150)
	h := o.sessionHog("tls", "/?jwt="+token, func(ctx context.Context, s transport.Session) {
		s.Accept(func(s transport.RecvStream) { _, _ = io.Copy(io.Discard, s) }, func(transport.Stream) {})
		if stream, err := s.OpenBidi(ctx); err == nil {
			_, _ = stream.Write(lite.Subscribe{Path: "news/one", Track: synthetic.Track}.Append(nil))
			_ = stream.SetReadDeadline(time.Now().Add(time.Second))
			_, _ = stream.ReadByte() // of the answer
			stream.Reset(0)
		}
	})
	for range 200 {
		_ = h(t.Context())
	}
	o.letsIn(token)
}

// A hello may name any purpose, and a stock viewer's names none.
func TestFloodOfViewersLeavesTheLastFilesToSources(t *testing.T) {
	for _, claim := range []transport.Purpose{transport.Unstated, transport.Publish} {
		t.Run(fmt.Sprintf("claiming %q", claim), func(t *testing.T) {
			const files = 400
			o := operateAlone(t, "public: [free]", "a,b")
			token := o.run("token", "--publish", "/")
			p, err := client.NewPublisher(client.PublisherConfig{Mesh: o.reach(token, "a"), Channel: "free/radio"})
			o.check(err)
			defer p.Abort()
			track, err := p.AddTrack(client.TrackConfig{Name: synthetic.Track})
			o.check(err)
			go func() { _ = synthetic.Source{Group: time.Second, Frames: 5, Bitrate: 16_000}.Run(t.Context(), track) }()
			o.WaitRoutes("a", "free/radio", 1)
			o.limitFiles(files)
			d, url := transport.Dialer{TLS: o.tlsFor()}, "tls://"+o.Relay("a").Addr
			for range files + 20 {
				s, err := d.DialFor(t.Context(), url, claim)
				if err != nil {
					continue
				}
				defer s.Close(0, "")
				s.Accept(func(s transport.RecvStream) { _, _ = io.Copy(io.Discard, s) }, func(transport.Stream) {})
				_ = sendUni(s, lite.Setup{Path: "/"}.Append(nil)) // a refusal shows as the session's end
				if stream, err := s.OpenBidi(t.Context()); err == nil {
					_, _ = stream.Write(lite.Subscribe{Path: "free/radio", Track: synthetic.Track}.Append(nil))
					_ = stream.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
					_, _ = stream.ReadByte() // of the answer
				}
			}
			var source transport.Session
			meshtest.Eventually(t, func() (err error) {
				source, err = d.DialFor(t.Context(), url, claim)
				return err
			})
			source.Close(0, "")
		})
	}
}

func TestFloodOfHalfHellosKeepsNoSourceOffQUIC(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "64MiB") // which is room for 160 handshakes
	o := operateAlone(t, "", "a,b")
	h := o.halfHelloHog()
	for range 200 {
		o.check(h(t.Context()))
	}
	s, err := o.dial("moql", "a", "")
	o.check(err)
	s.Close(0, "")
}

// A piece of memory for each frame would come to more than all strangers may hold. The relay must take every frame, and still be holding them.
func TestFloodOfOneByteFramesHoldsLittle(t *testing.T) {
	const strangersShare, allocated = 8 << 20, "go_memstats_alloc_bytes_total"
	t.Setenv("GOMEMLIMIT", "64MiB")
	o := operateAlone(t, "", "a,b")
	meshtest.Eventually(t, func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		before, taken := o.number("a", allocated), newReceipts()
		o.check(o.tracedCrumbHog(1, taken)(ctx))
		for taken.count.Load() < crumbWindow && !taken.over.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if n := o.number("a", allocated) - before; before == 0 || n < 0 || n > strangersShare/2 {
			t.Fatalf("the relay allocated %v bytes", n)
		}
		if taken.over.Load() {
			return fmt.Errorf("the connection closed with %d bytes taken", taken.count.Load())
		}
		return nil
	})
}

func TestFloodAtARelayThatIsOutOfFilesIsReportedAndHoldsUpNoSource(t *testing.T) {
	const sources, spareFiles = 400, 12
	t.Setenv("GOMAXPROCS", "1") // so the relay takes every free file before it reads any
	o := operateAlone(t, "", "a,b")
	token := o.run("token", "--publish", "/")
	for i := range sources {
		o.stockSource("tls", "a", "/?jwt="+token, 1000, fmt.Sprint("radio/", i))
	}
	for i := range sources {
		o.WaitRoutes("a", fmt.Sprint("radio/", i), 1)
	}
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", o.Relay("a").Pid()))
	o.check(err)
	o.limitFiles(uint64(len(open) + spareFiles))
	d := transport.Dialer{TLS: o.tlsFor()}
	meshtest.Eventually(t, func() error {
		_, err := d.DialFor(t.Context(), "tls://"+o.Relay("a").Addr, transport.Join)
		refused, headroom := o.number("a", "hitless_viewers_refused_total"), o.number("a", "hitless_headroom_ratio")
		if refused == 0 || headroom > 0.1 {
			return fmt.Errorf("a viewer got %w; %v are counted as refused, and the headroom is %v", err, refused, headroom)
		}
		return nil
	})

	// A source must pass through the kernel's queue, behind a crowd, as a peer would.
	o.check(unix.Kill(o.Relay("a").Pid(), unix.SIGSTOP))
	for range 3000 {
		conn, err := net.DialTimeout("tcp", o.Relay("a").Addr, 500*time.Millisecond)
		if err != nil {
			break
		}
		defer conn.Close()
		_, _ = conn.Write([]byte("?"))
	}
	o.check(unix.Kill(o.Relay("a").Pid(), unix.SIGCONT))
	began := time.Now()
	meshtest.Eventually(t, func() error {
		_, err := d.DialFor(t.Context(), "tls://"+o.Relay("a").Addr, transport.Publish)
		return err
	})
	if time.Since(began) > 20*time.Second {
		t.Errorf("the source got in after %v", time.Since(began))
	}
}

// Honest clients at their limits hold more than any one hog does.
func TestFloodsSpareTheLargestSourceAndViewers(t *testing.T) {
	if *everyFlood == 0 {
		t.Skip("it needs -floods")
	}
	for _, scheme := range []string{"tls", "wss", "moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			const channels, tracks, period = 1024, 256, 500 * time.Millisecond
			o := operateIn1GiB(t, "public: [free]", "a,b")
			var names []string
			for i := range channels {
				names = append(names, fmt.Sprint("free/", i))
			}
			source := o.stockSource(scheme, "a", "/?period=500ms&jwt="+o.run("token", "--publish", "free"), 1000, names...)
			o.WaitRoutes("a", names[channels-1], 1)
			go func() {
				for {
					select {
					case r := <-source.asked:
						go sendOverlapping(source, r.ID, period)
					case <-source.Context().Done():
						return
					}
				}
			}()
			sessions, groups := []transport.Session{source}, atomic.Int64{}
			for i, name := range names {
				if i%tracks == 0 {
					v := o.open(scheme, "a", "/", lite.RoleSubscriber)
					v.Accept(func(s transport.RecvStream) {
						if _, err := io.ReadAll(s); err == nil {
							groups.Add(1)
						}
					}, func(transport.Stream) {})
					sessions = append(sessions, v)
				}
				stream, err := sessions[len(sessions)-1].OpenBidi(t.Context())
				o.check(err)
				_, err = stream.Write(lite.Subscribe{ID: uint64(i), Path: name, Track: "audio"}.Append(nil))
				o.check(err)
			}
			time.Sleep(3 * time.Second)
			before := groups.Load()
			stop := o.flood(everyHog(o, "/?jwt="+o.run("token", "--publish", "van")), 4, math.MaxInt64)
			time.Sleep(*everyFlood)
			got, want := groups.Load()-before, channels*int64(*everyFlood/period-1)
			t.Logf("%d groups; %d hogs, of which %v gave way; %d MiB", got, stop(), o.number("a", "hitless_connections_evicted_total"), o.peak("a"))
			for _, s := range sessions {
				o.check(context.Cause(s.Context()))
			}
			if got < want {
				t.Errorf("want %d groups", want)
			}
		})
	}
}

// sendOverlapping sends groups of one frame, each of which ends just after the next has begun.
func sendOverlapping(s transport.Session, subscription uint64, period time.Duration) {
	var last transport.SendStream
	for {
		at := time.Now().Truncate(period).Add(period)
		time.Sleep(time.Until(at))
		stream, err := s.OpenUni(s.Context())
		if err != nil {
			return
		}
		head := lite.GroupHeader{Subscription: subscription, Seq: media.Seq(at.UnixNano() / int64(period))}.Append(nil)
		_ = stream.WriteFrames(head, []media.Frame{media.AppendFrame(nil, at.UnixMilli(), make([]byte, 160))}, false)
		if last != nil {
			_ = last.Close()
		}
		last = stream
	}
}

func TestFloodOfHonestViewersGetsInAtOnce(t *testing.T) {
	if *everyFlood == 0 {
		t.Skip("it needs -floods")
	}
	for _, scheme := range []string{"tls", "wss", "moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			const crowd = 2000
			o := operateIn1GiB(t, "", "a,b")
			token := o.run("token", "--publish", "/", "--watch", "/")
			p, err := client.NewPublisher(client.PublisherConfig{Mesh: o.reach(token, "a"), Channel: "radio"})
			o.check(err)
			defer p.Abort()
			track, err := p.AddTrack(client.TrackConfig{Name: synthetic.Track})
			o.check(err)
			go func() { _ = synthetic.Source{Group: time.Second, Frames: 5, Bitrate: 16_000}.Run(t.Context(), track) }()
			o.WaitRoutes("a", "radio", 1)
			mesh := o.reach(o.run("token", "--watch", "/"))
			mesh.Relays = []string{scheme + "://" + o.Relay("a").Addr}
			began := time.Now()
			var viewers []*follower
			for range crowd {
				viewers = append(viewers, o.follow("radio", mesh))
			}
			meshtest.Eventually(t, func() error {
				if n := o.number("a", "hitless_viewers"); n < crowd {
					return fmt.Errorf("%v are watching", n)
				}
				return nil
			})
			evicted := o.number("a", "hitless_connections_evicted_total")
			t.Logf("all were in after %v; %v gave way; %d MiB", time.Since(began).Round(100*time.Millisecond), evicted, o.peak("a"))
			if viewers[0].playsOn(1); evicted > crowd/20 {
				t.Error("the crowd pushed out its own members")
			}
		})
	}
}

// A cache asks for all its channels' next segments on one connection.
func TestFloodOfRequestsFromACacheIsServed(t *testing.T) {
	o := operateIn1GiB(t, "public: [free]", "a,b")
	next, cache := later(o.hlsChannel()(), 1), o.httpClient(true)
	_, err := o.getPublic(cache, "/readyz")
	o.check(err)
	// To keep the bodies would take this process nearly 1 GB, and longer than the relay takes to send them.
	sums := make([]uint32, 500)
	var all sync.WaitGroup
	for i := range sums {
		all.Go(func() {
			sum := crc32.NewIEEE()
			if err := o.copyPublic(sum, cache, next); err != nil {
				t.Error(err)
			}
			sums[i] = sum.Sum32()
		})
	}
	all.Wait()
	if len(slices.Compact(sums)) != 1 {
		t.Error("the answers differ")
	}
}

// A cache's one connection holds as much as 200 players' do.
func TestFloodsSpareACache(t *testing.T) { floodBesideACache(t, true) }

func TestFloodsSpareACacheThatHasHadNoAnswerYet(t *testing.T) { floodBesideACache(t, false) }

func floodBesideACache(t *testing.T, answered bool) {
	t.Helper()
	if *everyFlood == 0 {
		t.Skip("it needs -floods")
	}
	for name, hogOf := range map[string]func(o *operated, segment string) hog{
		"sessions":       func(o *operated, _ string) hog { return o.sessionHog("tls", "/", unfinishedRequests(20)) },
		"unread answers": func(o *operated, segment string) hog { return o.tcpHog(unreadHTTP2(segment, 0), "h2") },
	} {
		t.Run(name, func(t *testing.T) {
			o := operateIn1GiB(t, "public: [free]", "a,b")
			first, cache := o.hlsChannel()(), o.httpClient(true)
			if answered {
				_, err := o.getPublic(cache, first)
				o.check(err)
			}
			o.flood(hogOf(o, first), 4, math.MaxInt64)
			var failed atomic.Int64
			for ahead := range 4 {
				var all sync.WaitGroup
				for range 200 {
					all.Go(func() {
						if _, err := o.getPublic(cache, later(first, 1+ahead)); err != nil && failed.Add(1) == 1 {
							t.Log(err)
						}
					})
				}
				all.Wait()
			}
			if n := failed.Load(); n > 0 {
				t.Errorf("%d of the cache's 800 requests failed", n)
			}
		})
	}
}

func TestFloodOfViewersPingsKeepsNoViewerOut(t *testing.T) {
	if *everyFlood == 0 {
		t.Skip("it needs -floods")
	}
	o := operateIn1GiB(t, "public: [free]", "a,b")
	token := o.run("token", "--publish", "/", "--watch", "/")
	o.publish("news/one", "main", 0, o.reach(token, "a"))
	o.WaitRoutes("a", "news/one", 1)
	o.flood(o.tcpHog(qmuxPings(2000), transport.Lite05), 8, math.MaxInt64)
	time.Sleep(*everyFlood)
	if ok, got := o.firstEvent("news/one", o.reach(token, "a"), 10*time.Second); !ok {
		t.Errorf("a new viewer got %s", got)
	}
}
