about: >
  Half as many again as a 1 Gbit/s port carries reach a new relay within a second, and it is not told its rate.
  Those who are refused keep asking, and must take nothing from those who are watching when every source dies.
duration: 62s
over_capacity: true
metrics: [hitless_send_pace_bits_per_second, hitless_viewers]
mesh:
  relays: [in-a, in-b, edge]
  links: [{between: [edge, in-a]}, {between: [edge, in-b]}]
  port: 1Gbit
channels:
  - {name: tv, count: 8, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]}
viewers:
  - {count: 500, at: [edge], zipf: 0.8, hot: 40%, join: 3s..4s}
faults:
  - {name: all killed late, do: kill, sources: {}, at: 16s, position: 97%, for: 2s}
  - {name: all killed again, do: kill, sources: {}, at: 52s, position: 97%}
