//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	hitless "github.com/hitless/hitless/internal/relay"
)

const (
	name, channel, track = "edge", "tv", "video"

	period    = 2 * time.Second
	frames    = 60
	frameSize = 80
)

// runRelay prints its address, and then its usage for each line on stdin.
func runRelay(dir string) {
	defer startProfile("relay")()
	store := must(auth.Load(auth.Options{Name: name, Dir: auth.Mesh(dir).RelayDir(name)}))
	r := must(hitless.Start(hitless.Config{Name: name, Listen: "127.0.0.1:0", Auth: store, Log: slog.New(slog.DiscardHandler)}))
	fmt.Println(r.Addr())
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if in.Text() == "held" {
			fmt.Println(held())
			continue
		}
		u := usage()
		fmt.Println(int64(u.CPU), u.Allocated)
	}
}

func held() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	if runtime.ReadMemStats(&m); *profile != "" {
		check(pprof.WriteHeapProfile(must(os.Create(filepath.Join(*profile, "heap.pprof")))))
	}
	return m.HeapAlloc + m.StackInuse
}

// relay is the process that runs runRelay, and a source that publishes to it.
type relay struct {
	addr     string
	dir      auth.Mesh
	cmd      *exec.Cmd
	in       io.WriteCloser
	out      io.Reader
	tls      *tls.Config
	token    string
	finished chan struct{}
}

func startRelay() *relay {
	r := &relay{dir: auth.Mesh(must(os.MkdirTemp("", "moves"))), finished: make(chan struct{})}
	check(r.dir.Init())
	check(r.dir.IssueRelay(name, nil))
	r.tls = &tls.Config{RootCAs: must(auth.LoadRoots(r.dir.Path(auth.CAFile)))}
	r.token = r.sign(auth.Scope{Watch: []string{""}})
	r.cmd = exec.Command(must(os.Executable()), "-serve", string(r.dir), "-profile", *profile)
	if *cores != "" {
		r.cmd = exec.Command("taskset", append([]string{"-c", *cores}, r.cmd.Args...)...)
	}
	r.in, r.out, r.cmd.Stderr = must(r.cmd.StdinPipe()), bufio.NewReader(must(r.cmd.StdoutPipe())), os.Stderr
	check(r.cmd.Start())
	must(fmt.Fscanln(r.out, &r.addr))
	go r.publish()
	r.awaitGroup()
	arrive(r.mesh("tls://"+r.addr, nil)) // which keeps the channel carried
	return r
}

func (r *relay) sign(scope auth.Scope) string {
	return must(auth.Sign(r.dir.Path(auth.SigningKeyFile), auth.Claims{Scope: scope}))
}

func (r *relay) mesh(url string, dial func(context.Context, string, string) (net.Conn, error)) client.Mesh {
	return client.Mesh{Relays: []string{url}, Token: r.token, TLS: r.tls, Dial: dial}
}

func (r *relay) publish() {
	mesh := r.mesh("tls://"+r.addr, nil)
	mesh.Token = r.sign(auth.Scope{Publish: []string{""}})
	t := must(must(client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: channel})).
		AddTrack(client.TrackConfig{Name: track, Timescale: 1000}))
	tick := time.NewTicker(period / frames)
	for seq := int64(1); ; seq++ {
		check(t.Begin(uint64(seq)))
		for i := range int64(frames) {
			<-tick.C
			check(t.Write((seq*frames+i)*period.Milliseconds()/frames, make([]byte, frameSize)))
		}
		check(t.Finish())
		select {
		case r.finished <- struct{}{}:
		default:
		}
	}
}

// awaitGroup returns just after the relay has had the next group.
func (r *relay) awaitGroup() {
	<-r.finished
	time.Sleep(50 * time.Millisecond)
}

func (r *relay) usage() (u used) {
	must(fmt.Fprintln(r.in))
	must(fmt.Fscanln(r.out, &u.CPU, &u.Allocated))
	return u
}

func (r *relay) held() (bytes int64) {
	must(fmt.Fprintln(r.in, "held"))
	must(fmt.Fscanln(r.out, &bytes))
	return bytes
}

func (r *relay) stop() {
	check(r.in.Close())
	check(r.cmd.Wait())
	check(os.RemoveAll(string(r.dir)))
}
