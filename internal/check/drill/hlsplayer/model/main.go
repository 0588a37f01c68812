// Command model plays an HLS index on this machine as hlsplayer does, and prints a line of JSON for each segment that its playhead reaches.
// test/interop/hls-model.test.ts runs it beside the real players.
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net/http"
	"strings"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/drill/hlsplayer"
)

func main() {
	name := flag.String("player", "hls.js", "hls.js or shaka")
	tuned := flag.Bool("tuned", false, "use the presets for a relay that goes silent")
	ca := flag.String("ca", "", "the `file` of the mesh's authority")
	flag.Parse()
	roots, err := auth.LoadRoots(*ca)
	if err != nil {
		log.Fatal(err)
	}
	p := hlsplayer.Player{
		Client:  &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		Profile: hlsplayer.ProfileOf(*name, *tuned, strings.Contains(flag.Arg(0), "/low.m3u8")),
		Fetched: func(hlsplayer.Segment) {},
		Begun:   func(hlsplayer.Turn) {},
		Listed: func(l hlsplayer.Listing) {
			if l.Flaw != "" {
				log.Fatal("a playlist of ", l.Track, ": ", l.Flaw)
			}
		},
		Played: func(t hlsplayer.Turn) {
			fmt.Printf(`{"number":%d,"came":%d,"at":%d,"lasts":%d}`+"\n", t.Number, t.Came.UnixMilli(), t.At.UnixMilli(), t.Lasts.Milliseconds())
		},
	}
	log.Fatal(p.Play(context.Background(), flag.Arg(0)))
}
