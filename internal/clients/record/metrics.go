package record

import "github.com/prometheus/client_golang/prometheus"

// Why a group was left out.
const unreadable, unsaved, misplaced = "format", "store", "count"

type metrics struct {
	groups, bytes, dropped, missed, errors, damaged *prometheus.CounterVec
	last                                            *prometheus.GaugeVec
}

// counts are one channel's metrics.
type counts struct {
	groups, bytes, missed, errors, damaged prometheus.Counter
	dropped                                map[string]prometheus.Counter
	last                                   prometheus.Gauge
}

const prefix = "hitless_record_"

var (
	failingDesc = prometheus.NewDesc(prefix+"failing", "1 while the channel cannot be watched or saved.", []string{"channel"}, nil)
	missingDesc = prometheus.NewDesc(prefix+"missing_tracks", "Tracks of the catalog that have no groups while others have.", []string{"channel"}, nil)
	backlogDesc = prometheus.NewDesc(prefix+"backlog_seconds", "How long the oldest unsaved group has waited.", []string{"channel"}, nil)
)

func newMetrics() metrics {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, append([]string{"channel"}, labels...))
	}
	return metrics{
		groups:  counter("groups_total", "Groups that were saved."),
		bytes:   counter("bytes_total", "Their bytes."),
		dropped: counter("dropped_groups_total", "Groups that came and were not saved.", "reason"),
		missed:  counter("missed_groups_total", "Groups of a listed track that this recorder did not save, counted when its next comes."),
		errors:  counter("store_errors_total", "Writes and sweeps that failed."),
		damaged: counter("damaged_reads_total", "Reads of a file whose checksum is wrong."),
		last:    prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "last_saved_timestamp_seconds", Help: "When a group was last saved."}, []string{"channel"}),
	}
}

func (m metrics) of(channel string) counts {
	c := counts{
		groups: m.groups.WithLabelValues(channel), bytes: m.bytes.WithLabelValues(channel), last: m.last.WithLabelValues(channel),
		missed: m.missed.WithLabelValues(channel), errors: m.errors.WithLabelValues(channel), damaged: m.damaged.WithLabelValues(channel), dropped: map[string]prometheus.Counter{},
	}
	for _, reason := range []string{unreadable, unsaved, misplaced} {
		c.dropped[reason] = m.dropped.WithLabelValues(channel, reason)
	}
	return c
}

func (c counts) saved(size int64) {
	c.groups.Inc()
	c.bytes.Add(float64(size))
	c.last.SetToCurrentTime()
}

// Metrics returns the recorder's, which docs/recording.md lists.
func (r *Recorder) Metrics() prometheus.Collector {
	m := r.metrics
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, c := range []prometheus.Collector{m.groups, m.bytes, m.dropped, m.missed, m.errors, m.damaged, m.last} {
			c.Collect(out)
		}
		for name, c := range r.channels {
			_, err := c.trouble()
			out <- prometheus.MustNewConstMetric(failingDesc, prometheus.GaugeValue, map[bool]float64{true: 1}[err != nil], name)
			out <- prometheus.MustNewConstMetric(missingDesc, prometheus.GaugeValue, float64(len(c.health.missingTracks())), name)
			out <- prometheus.MustNewConstMetric(backlogDesc, prometheus.GaugeValue, c.backlog.delay().Seconds(), name)
		}
	})
}
