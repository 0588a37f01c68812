package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"log"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/drill/hlsplayer"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// play has models of hls.js and Shaka share out some indexes, and prints how many such players would fill a core of the server.
// One that cannot start tries again, for a while. Those who then play are measured.
func play(pid, players int, lasts time.Duration, transport func(int) http.RoundTripper, profile string, indexes []string) {
	const between, settling, patience, unseen = 20 * time.Millisecond, 4 * time.Second, 15 * time.Second, 20 * time.Millisecond
	var sums sync.Map
	var closed atomic.Bool
	var size, freezes, playing, stopped atomic.Int64
	for i := range players {
		index, dry := indexes[i%len(indexes)], time.Time{}
		_, channel, _ := strings.Cut(index[:strings.LastIndexByte(index, '/')], "/hls/")
		p := hlsplayer.Player{
			Client:  &http.Client{Transport: transport(i)},
			Profile: hlsplayer.ProfileOf([]string{scenario.HLSJS, scenario.Shaka}[i%2], false, strings.Contains(index, "/low.m3u8")),
			Begun:   func(hlsplayer.Turn) {},
			Listed: func(l hlsplayer.Listing) {
				if l.Flaw != "" {
					log.Fatal("a playlist: ", l.Flaw)
				}
			},
			Fetched: func(s hlsplayer.Segment) {
				size.Add(int64(len(s.Bytes)))
				sum := crc32.ChecksumIEEE(s.Bytes)
				if first, _ := sums.LoadOrStore(fmt.Sprint(channel, s.Track, s.Number), sum); first != sum {
					log.Fatal("the bytes of a segment differ between players")
				}
			},
			Played: func(t hlsplayer.Turn) {
				if dry.IsZero() {
					playing.Add(1)
				} else if t.At.Sub(dry) > unseen {
					freezes.Add(1)
				}
				dry = t.At.Add(t.Lasts)
			},
		}
		go func() {
			for !closed.Load() {
				if err := p.Play(context.Background(), index); !dry.IsZero() {
					log.Print(auth.Redact(err.Error()))
					playing.Add(-1)
					stopped.Add(1)
					return
				}
				time.Sleep(time.Second)
			}
		}()
		time.Sleep(between)
	}
	for began := time.Now(); playing.Load() < int64(players) && time.Since(began) < patience; {
		time.Sleep(time.Second)
	}
	closed.Store(true)
	time.Sleep(settling)
	defer record(pid, profile)()
	before, sent, frozen := spent(pid), size.Load(), freezes.Load()
	time.Sleep(lasts)
	share := (spent(pid) - before).Seconds() / lasts.Seconds()
	players = int(playing.Load())
	fmt.Printf("%.0f players a core, of %.2f Mbit/s, with %d freezes: %d took %.0f%%, and %d had stopped\n",
		float64(players)/share, float64(size.Load()-sent)*8/1e6/lasts.Seconds()/float64(players), freezes.Load()-frozen, players, 100*share, stopped.Load())
}
