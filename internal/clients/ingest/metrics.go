package ingest

import (
	"fmt"
	"maps"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Admin serves /healthz and /metrics.
func (s *Server) Admin() http.Handler { return Admin(prometheus.CollectorFunc(s.collect)) }

// Admin serves /healthz, and /metrics with some collectors' and the process's own.
func Admin(own ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(own...)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	return mux
}

type feedMetric struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*feed) float64
}

func ofFeed[N int64 | float64](name string, kind prometheus.ValueType, help string, value func(*feed) N) feedMetric {
	desc := prometheus.NewDesc("hitless_ingest_"+name, help, []string{"channel", "source"}, nil)
	return feedMetric{desc, kind, func(f *feed) float64 { return float64(value(f)) }}
}

const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue

var (
	feedsDesc    = prometheus.NewDesc("hitless_ingest_feeds", "Senders on the air.", nil, nil)
	refusalsDesc = prometheus.NewDesc("hitless_ingest_refusals_total", "Connections that were not let in.", []string{"reason"}, nil)

	// These have a series for each feed, so at most maxFeeds, and count from its connection.
	feedMetrics = []feedMetric{
		ofFeed("received_bytes_total", counter, "Bytes from the sender.", func(f *feed) int64 { return f.line.bytes.Load() }),
		ofFeed("lost_packets_total", counter, "SRT packets that were not repaired in time.", func(f *feed) int64 { return f.line.lost.Load() }),
		ofFeed("round_trip_seconds", gauge, "The round trip to the sender.", func(f *feed) float64 { return f.roundTrip().Seconds() }),
		ofFeed("losses_total", counter, "Places where the feed has lost data, here or further up.", func(f *feed) int64 { return f.counts.Losses.Load() }),
		ofFeed("groups_total", counter, "Groups published.", func(f *feed) int64 { return f.counts.Groups.Load() }),
		ofFeed("spoilt_groups_total", counter, "Groups aborted because they lacked data.", func(f *feed) int64 { return f.counts.SpoiltGroups.Load() }),
		ofFeed("cues_total", counter, "SCTE-35 cues published.", func(f *feed) int64 { return f.counts.Cues.Load() }),
		ofFeed("streams_left_out", gauge, "Streams of the feed that are not carried.", func(f *feed) int64 { return f.counts.LeftOut.Load() }),
		ofFeed("unplayable_tracks", gauge, "Tracks that browsers can't play.", func(f *feed) int64 { return f.counts.Unplayable.Load() }),
	}
)

func (s *Server) collect(out chan<- prometheus.Metric) {
	s.mu.Lock()
	feeds := maps.Clone(s.feeds)
	s.mu.Unlock()
	out <- prometheus.MustNewConstMetric(feedsDesc, gauge, float64(len(feeds)))
	for why, count := range s.refusals {
		out <- prometheus.MustNewConstMetric(refusalsDesc, counter, float64(count.Load()), string(why))
	}
	for name, f := range feeds {
		for _, m := range feedMetrics {
			out <- prometheus.MustNewConstMetric(m.desc, m.kind, m.value(f), name.channel, name.source)
		}
	}
}
