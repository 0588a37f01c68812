package demo

import (
	"bytes"
	"embed"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/daemon/admin/player"
	"github.com/hitless/hitless/internal/format/catalog"
)

//go:embed page/index.html page/main.js
var page embed.FS

// servePlayer serves a page that plays the video. The binary has the player without the browser
// library, which needs npm packages, so the demo watches for the page and passes the groups on.
func servePlayer(relay *localmesh.Relay) (url string, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, page, "page/index.html") })
	mux.HandleFunc("GET /main.js", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, page, "page/main.js") })
	mux.Handle("GET /player.js", player.Handler())
	mux.HandleFunc("GET /groups", func(w http.ResponseWriter, r *http.Request) {
		_ = sendGroups(w, r, relay) // the page reconnects by itself
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // it returns when it is closed
	return "http://" + listener.Addr().String() + "/", func() { _ = server.Close() }, nil
}

// pageGroup is a group as page/main.js reads it.
type pageGroup struct {
	Seq    uint64 `json:"seq"`
	Source string `json:"source"`
	Age    int64  `json:"age"` // in ms
	Codec  string `json:"codec"`
	Init   []byte `json:"init"`
	Media  []byte `json:"media"`
}

// sendGroups sends the video's groups as server-sent events, until the browser leaves.
func sendGroups(w http.ResponseWriter, r *http.Request, relay *localmesh.Relay) error {
	watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{relay.URL()}}})
	if err != nil {
		return err
	}
	defer watcher.Close()
	sub, err := watcher.Subscribe(videoChannel, "video", client.SubscribeOptions{})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	for {
		event, err := sub.Next(r.Context())
		if err != nil {
			return err
		}
		g, ok := event.(*client.Group)
		if !ok || len(g.Frames) == 0 {
			continue
		}
		rendition, _ := catalog.OfGroup(g.Frames[0].Payload) // hitless publish always says
		text, err := json.Marshal(pageGroup{
			Seq: g.Seq, Source: g.Source, Age: g.Age.Milliseconds(),
			Codec: rendition.Codec, Init: rendition.Container.Init, Media: bytes.Join(payloads(g), nil),
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "data: %s\n\n", text)
		if err := http.NewResponseController(w).Flush(); err != nil {
			return err
		}
	}
}
