//go:build linux

package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/localmesh"
)

// subject is one server, reached in one way.
type subject struct {
	name string
	// start starts the server and its sources, and returns the processes to
	// measure and the address for viewers.
	start  func(*trial) (*localmesh.Process, string, error)
	needs  string // a program that must be on PATH
	binary string // of the relay, if it is not the usual one
	// urls are formats for the address. Viewers are divided evenly between them.
	urls []string
	// notices: viewers ask for the relay's notices, as our library does.
	notices bool
	// perCore is a number of viewers that keeps a core about a quarter busy, which is within
	// what a relay admits for whole groups of aligned channels. 0 is a viewer for each channel.
	perCore int
}

var subjects = []subject{
	{name: "limit", start: startLimit(1), urls: []string{"bare://%s"}, perCore: 600},
	{name: "tls", start: startHitless, urls: []string{"tls://%s/"}, notices: true, perCore: 600},
	{name: "limit-stream", start: startLimit(streamBatches), urls: []string{"bare://%s"}, perCore: 1200},
	{name: "tls-stream", start: startHitless, urls: []string{"tls://%s/?delivery=stream"}, notices: true, perCore: 1200},
	{name: "tls-ahead", start: startHitless, urls: []string{"tls://%s/?ahead=1&holds=1"}, notices: true, perCore: 500},
	{name: "tls-low", start: startHitless, urls: []string{"tls://%s/?buffer=300"}, notices: true, perCore: 500},
	{name: "tls-few-low", start: startHitless, urls: append(slices.Repeat([]string{"tls://%s/?ahead=1&holds=1"}, 9), "tls://%s/?delivery=stream&buffer=300"), notices: true, perCore: 600},
	{name: "webtransport-low", start: startHitless, urls: []string{"https://%s/?buffer=300"}, notices: true, perCore: 130},
	{name: "wss", start: startHitless, urls: []string{"wss://%s/"}, perCore: 400},
	{name: "wss-ahead", start: startHitless, urls: []string{"wss://%s/?ahead=1&holds=1"}, notices: true, perCore: 400},
	{name: "quic-ahead", start: startHitless, urls: []string{"moqt://%s/?ahead=1&holds=1"}, notices: true, perCore: 300},
	{name: "webtransport-ahead", start: startHitless, urls: []string{"https://%s/?ahead=1&holds=1"}, notices: true, perCore: 300},
	{name: "limit-quic", start: startLimitQUIC, urls: []string{"bare-quic://%s"}, perCore: 130},
	{name: "quic", start: startHitless, urls: []string{"moqt://%s/"}, perCore: 130},
	{name: "webtransport", start: startHitless, urls: []string{"https://%s/"}, perCore: 130},
	{name: "mixed", start: startHitless, urls: []string{"tls://%s/", "moqt://%s/"}, notices: true, perCore: 230},
	{name: "transit", start: startTransit, urls: []string{"tls://%s/"}},
	{name: "nginx", start: startNginx, needs: "nginx", urls: []string{"files://%s"}, perCore: 600},
	{name: "moq-relay-wss", start: startMoqRelay, needs: "moq-relay", urls: []string{"wss://%s/"}, perCore: 150},
	{name: "moq-relay-quic", start: startMoqRelay, needs: "moq-relay", urls: []string{"moqt://%s/"}, perCore: 150},
	// moq-relay has WebTransport too, but without the partial resets that our client
	// requires. Its QMux on TCP has no encryption.
	{name: "moq-relay-workers", start: startMoqWorkers, needs: "moq-relay", urls: []string{"moqt://%s/"}, perCore: 150},
}

// ours reports whether the server is our relay. The others have no link, and carry only pictures.
func (s *subject) ours() bool { return s.needs == "" && !strings.HasPrefix(s.name, "limit") }

// listening waits until addr accepts connections.
func listening(addr string) (err error) {
	for range 200 {
		var conn net.Conn
		if conn, err = net.Dial("tcp", addr); err == nil {
			return conn.Close()
		}
		time.Sleep(25 * time.Millisecond)
	}
	return err
}

// serve starts a server on the measured cores, and waits for it to listen.
func (t *trial) serve(args ...string) (*localmesh.Process, string, error) {
	p, err := t.mesh.Run("server", pinned(t.serverCores, args...))
	if err != nil {
		return nil, "", err
	}
	if err := listening(t.addr); err != nil {
		return nil, "", fmt.Errorf("%w\n%s", err, p.Log())
	}
	return p, t.addr, nil
}

// streamBatches is how many batches a loaded relay makes of a group in stream delivery.
const streamBatches = 10

func startLimit(batches int) func(*trial) (*localmesh.Process, string, error) {
	return func(t *trial) (*localmesh.Process, string, error) {
		return t.serve(t.child(job{Role: "limit", URL: t.addr, Cert: t.cert, Key: t.key, Batches: min(batches, t.Frames)})...)
	}
}

func startLimitQUIC(t *trial) (*localmesh.Process, string, error) {
	return t.serve(t.child(job{Role: "limit-quic", URL: t.addr})...)
}

// startRelays starts a mesh of hitless relays. The one called "measured" has the
// server's cores.
func (t *trial) startRelays(topology string) (*localmesh.Relay, error) {
	if err := t.mesh.AddTopology(topology); err != nil {
		return nil, err
	}
	if err := t.touchMemory(len(t.mesh.Relays())); err != nil {
		return nil, fmt.Errorf("touching memory: %w", err)
	}
	measured := t.mesh.Relay("measured")
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	for _, r := range t.mesh.Relays() {
		cores := map[string][]int{
			"measured": t.serverCores, "ingress": t.sourceCores, "edge": t.viewerCores, "before": t.probeCores, "after": t.probeCores,
		}[r.Name]
		// Admission by capacity keeps a reserve that this measurement has no use for.
		args := append([]string{t.binary}, append(r.Args, "--capacity", "1000Gbit/s")...)
		var err error
		if r.Process, err = t.mesh.Run(r.Name, pinned(cores, args...)); err != nil {
			return nil, err
		}
	}
	for _, r := range t.mesh.Relays() {
		if err := r.WaitReady(ctx); err != nil {
			return nil, err
		}
	}
	return measured, nil
}

// startHitless measures an edge, whose channels come over a link from their ingress.
func startHitless(t *trial) (*localmesh.Process, string, error) {
	r, err := t.startRelays("ingress-measured")
	if err != nil {
		return nil, "", err
	}
	if err := t.startSources(t.mesh.Relay("ingress").Addr); err != nil {
		return nil, "", err
	}
	return r.Process, r.Addr, t.routed()
}

// routed waits until every relay knows every channel. Before that it would
// rightly call them unavailable.
func (t *trial) routed() error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	for _, r := range t.mesh.Relays() {
		for known := 0; known < t.Channels; time.Sleep(25 * time.Millisecond) {
			routes, err := r.Admin().Routes(ctx, "")
			if err != nil {
				return err
			}
			known = len(routes)
		}
	}
	return nil
}

// probeChannels are few enough for an edge to pass their frames on unbatched.
const probeChannels = 8

// startTransit puts the measured relay between the sources' and the viewers'.
// Two idle edges, one on each side of the loaded hop, time the same frames. They
// and the sources keep off the viewers' cores, or they would time the viewers' burst.
func startTransit(t *trial) (*localmesh.Process, string, error) {
	if n := len(t.loadCores); n >= 8 {
		t.viewerCores, t.sourceCores, t.probeCores = t.loadCores[:n/2], t.loadCores[n/2:n-n/8], t.loadCores[n-n/8:]
	}
	r, err := t.startRelays("ingress-measured measured-edge before-ingress after-measured")
	if err != nil {
		return nil, "", err
	}
	if err := t.startSources(t.mesh.Relay("ingress").Addr); err != nil {
		return nil, "", err
	}
	if err := t.routed(); err != nil {
		return nil, "", err
	}
	for _, name := range []string{"before", "after"} {
		w, err := t.startWorker(t.probeCores, job{
			Role: "viewers", URL: "tls://" + t.mesh.Relay(name).Addr + "/?delivery=stream",
			Viewers: min(probeChannels, t.Channels), Groups: t.groups, TimeFrames: true,
		})
		if err == nil {
			err = w.report(new(struct{}))
		}
		if err != nil {
			return nil, "", err
		}
		t.probes = append(t.probes, w)
	}
	return r.Process, t.mesh.Relay("edge").Addr, nil
}

func startMoqRelay(t *trial) (*localmesh.Process, string, error) { return t.moqRelay() }

// startMoqWorkers uses moq-relay's option of a thread and socket for each core.
func startMoqWorkers(t *trial) (*localmesh.Process, string, error) {
	return t.moqRelay("--runtime-workers", strconv.Itoa(len(t.serverCores)))
}

func (t *trial) moqRelay(options ...string) (*localmesh.Process, string, error) {
	// Path MTU discovery is on in hitless too; it brings packets to about 1,450 bytes.
	p, addr, err := t.serve(append([]string{
		"moq-relay", "--log-level", "error", "--auth-public", "**", "--quic-mtu-discovery",
		"--listen", t.addr, "--listen-tls-cert", t.cert, "--listen-tls-key", t.key,
		"--web-https-listen", t.addr, "--web-https-cert", t.cert, "--web-https-key", t.key,
	}, options...)...)
	if err != nil {
		return nil, "", err
	}
	return p, addr, t.startSources(addr)
}

const nginxConfig = `
daemon off; pid %[1]s/nginx.pid; worker_processes %[2]d; worker_rlimit_nofile 19000; worker_shutdown_timeout 1s;
events { worker_connections 18000; }
http {
	access_log off; keepalive_requests 100000; open_file_cache max=20000;
	client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
	server {
		listen %[3]s ssl reuseport; root %[1]s;
		ssl_certificate %[4]s; ssl_certificate_key %[5]s;
		ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
	}
}
`

func startNginx(t *trial) (*localmesh.Process, string, error) {
	conf := filepath.Join(t.dir, "nginx.conf")
	files := map[string][]byte{conf: fmt.Appendf(nil, nginxConfig, t.dir, len(t.serverCores), t.addr, t.cert, t.key)}
	for channel := range t.Channels {
		for seq := range uint64(variants) {
			files[filepath.Join(t.dir, groupFile(channel, seq))] = t.group(channel, seq)
		}
	}
	for path, content := range files {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			return nil, "", err
		}
	}
	// Its workers run as another user when it is started by root.
	if err := os.Chmod(t.dir, 0o755); err != nil {
		return nil, "", err
	}
	return t.serve("nginx", "-e", "stderr", "-c", conf)
}
