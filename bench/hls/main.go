// Command hls measures the CPU that a server spends on each HLS request, or on each player. Its clients share out the URLs. See run.sh.
package main

import (
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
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
	if flag.Parse(); *players > 0 {
		play(*pid, *players, *lasts, flag.Args())
		return
	}
	var protocols http.Protocols
	protocols.SetHTTP1(*major == 1)
	protocols.SetHTTP2(*major == 2)
	idle := make(chan *player, *clients)
	var first bytes.Buffer
	for i := range *clients { // the handshakes are not counted
		p := &player{url: flag.Arg(i % flag.NArg()), major: *major}
		p.Transport = &http.Transport{
			DisableCompression: true, Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReadFrameSize: 16 << 10},
			TLSClientConfig: trusting(),
		}
		p.fetch(&first)
		idle <- p
	}
	var requests, size atomic.Int64
	var running sync.WaitGroup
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
