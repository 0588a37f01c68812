// Command hls measures the CPU that a server spends on each HLS request. Its clients share out the URLs. See run.sh.
package main

import (
	"crypto/tls"
	"flag"
	"fmt"
	"io"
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

func main() {
	pid := flag.Int("pid", 0, "the server's process")
	clients := flag.Int("clients", 32, "connections")
	lasts := flag.Duration("for", 3*time.Second, "how long to ask")
	http2 := flag.Bool("http2", false, "offer HTTP/2 too, as browsers do")
	flag.Parse()
	var requests, bytes atomic.Int64
	var running sync.WaitGroup
	before, end := spent(*pid), time.Now().Add(*lasts)
	for i := range *clients {
		running.Go(func() {
			client := http.Client{Transport: &http.Transport{DisableCompression: true, ForceAttemptHTTP2: *http2, HTTP2: &http.HTTP2Config{MaxReadFrameSize: 16 << 10}, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}} //nolint:gosec // the server is the script's own
			for time.Now().Before(end) {
				bytes.Add(fetch(&client, flag.Arg(i%flag.NArg())))
				requests.Add(1)
			}
		})
	}
	running.Wait()
	fmt.Printf("%.1f µs a request, of %d bytes\n", float64((spent(*pid)-before).Microseconds())/float64(requests.Load()), bytes.Load()/requests.Load())
}

func fetch(client *http.Client, url string) int64 {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Accept-Encoding", "gzip")
	answer, err := client.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	n, err := io.Copy(io.Discard, answer.Body)
	if _ = answer.Body.Close(); err != nil || answer.StatusCode != http.StatusOK {
		log.Fatal(url, ": ", answer.Status, " ", err)
	}
	return n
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
