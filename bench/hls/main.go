// Command hls measures the CPU that a server spends on each HLS request, or on each player. Its clients share out the URLs. See run.sh.
package main

import (
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// atOnce is how many requests are in progress. The other connections are idle, as most players' are.
const atOnce = 32

// player is one connection, which asks for one URL.
type player struct {
	http.Client
	url   string
	major int // the version of HTTP
}

func main() {
	pid := flag.Int("pid", 0, "the server's process")
	clients := flag.Int("clients", 500, "connections")
	lasts := flag.Duration("for", 3*time.Second, "how long to ask")
	major := flag.Int("http", 1, "the only version of HTTP to offer, 1 or 2")
	same := flag.Bool("same", false, "every answer must have the bytes of the first, as a segment's do")
	players := flag.Int("players", 0, "play the URLs, which are indexes, with so many players")
	all := flag.Bool("all", false, "players say that they come through a cache, so that a relay refuses none")
	profile := flag.String("perf", "", "a file for perf's profile of the server")
	flag.Parse()
	var protocols http.Protocols
	protocols.SetHTTP1(*major == 1)
	protocols.SetHTTP2(*major == 2)
	transport := func(i int) *http.Transport { // as a browser's, from an address of its own
		from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(i/250), byte(1+i%250))}}
		return &http.Transport{
			DialContext: from.DialContext, TLSClientConfig: trusting(), MaxIdleConnsPerHost: 6,
			Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReadFrameSize: 16 << 10},
		}
	}
	if *players > 0 {
		play(*pid, *players, *lasts, func(i int) http.RoundTripper { return viaCache{transport(i), *all} }, *profile, flag.Args())
		return
	}
	idle := make(chan *player, *clients)
	var first bytes.Buffer
	for i := range *clients { // the handshakes are not counted
		p := &player{url: flag.Arg(i % flag.NArg()), major: *major}
		p.Transport = transport(i)
		p.fetch(&first)
		idle <- p
	}
	var requests, size atomic.Int64
	var running sync.WaitGroup
	defer record(*pid, *profile)()
	before, end := spent(*pid), time.Now().Add(*lasts)
	for range atOnce {
		running.Go(func() {
			var body bytes.Buffer
			for time.Now().Before(end) {
				p := <-idle
				if p.fetch(&body); *same && !bytes.Equal(body.Bytes(), first.Bytes()) {
					log.Fatal(p.url, ": the bytes differ between answers")
				}
				size.Add(int64(body.Len()))
				requests.Add(1)
				idle <- p
			}
		})
	}
	running.Wait()
	fmt.Printf("%.1f µs a request, of %d bytes\n", float64((spent(*pid)-before).Microseconds())/float64(requests.Load()), size.Load()/requests.Load())
}

type viaCache struct {
	http.RoundTripper
	says bool
}

func (v viaCache) RoundTrip(r *http.Request) (*http.Response, error) {
	if v.says && (strings.HasSuffix(r.URL.Path, "/index.m3u8") || strings.HasSuffix(r.URL.Path, "/low.m3u8")) {
		r = r.Clone(r.Context())
		r.Header.Set("Via", "1.1 bench")
	}
	return v.RoundTripper.RoundTrip(r)
}

func trusting() *tls.Config {
	return &tls.Config{InsecureSkipVerify: true} //nolint:gosec // the server is the script's own
}

func (p *player) fetch(body *bytes.Buffer) {
	request, err := http.NewRequest(http.MethodGet, p.url, nil)
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Accept-Encoding", "gzip")
	answer, err := p.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	body.Reset()
	_, err = body.ReadFrom(answer.Body)
	if _ = answer.Body.Close(); err != nil || answer.StatusCode != http.StatusOK || answer.ProtoMajor != p.major {
		log.Fatal(p.url, ": ", answer.Proto, " ", answer.Status, " ", err)
	}
}

// record has perf profile a process into a file, if one is named.
func record(pid int, file string) (stop func()) {
	if file == "" {
		return func() {}
	}
	perf := exec.Command("perf", "record", "-g", "-F", "2000", "-o", file, "-p", strconv.Itoa(pid))
	if err := perf.Start(); err != nil {
		log.Fatal(err)
	}
	return func() {
		_ = perf.Process.Signal(os.Interrupt)
		_ = perf.Wait()
	}
}

// spent returns the time for which a process's threads have run.
func spent(pid int) (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range threads {
		text, _ := os.ReadFile(path)
		first, _, _ := strings.Cut(string(text), " ")
		ns, _ := strconv.ParseInt(first, 10, 64)
		total += time.Duration(ns)
	}
	return total
}
