package tsout

import "github.com/prometheus/client_golang/prometheus"

// Metrics returns the programme's, which docs/mpegts-out.md lists.
func (p *Programme) Metrics() prometheus.Collector {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		var all []prometheus.Metric
		add := func(name string, kind prometheus.ValueType, help string, value float64, labels prometheus.Labels) {
			all = append(all, prometheus.MustNewConstMetric(prometheus.NewDesc("hitless_output_"+name, help, nil, labels), kind, value))
		}
		add("receivers", gauge, "SRT receivers that are connected; 1 for a file, or for UDP while it can be sent.", float64(p.to.receivers()), nil)
		p.mu.Lock()
		add("buffered_seconds", gauge, "Media that waits to be decoded; 0 in an outage.", float64(max(p.times.end-p.mux.now, 0))/second, nil)
		add("rate_bits_per_second", gauge, "The programme's constant rate.", float64(p.mux.rate), nil)
		add("packets_total", counter, "Transport packets.", float64(p.mux.packets), nil)
		add("padding_packets_total", counter, "Null packets.", float64(p.mux.padding), nil)
		add("cues_total", counter, "SCTE-35 cues.", float64(p.cues.sent), nil)
		add("steps_total", counter, "Steps in the channel's times that were taken out.", float64(p.times.steps), nil)
		add("late_frames_total", counter, "Frames that were sent after their decode time.", float64(p.mux.late), nil)
		for _, reason := range []string{unreadable, overlapping, overRate, tooLate} {
			add("dropped_groups_total", counter, "Groups and cues that were left out.", float64(p.dropped[reason]), prometheus.Labels{"reason": reason})
		}
		p.mu.Unlock()
		for _, m := range all {
			out <- m
		}
	})
}
