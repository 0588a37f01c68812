about: >
  An edge with 200 aligned channels of uneven popularity, each with sound and captions, is offered more library viewers than fit.
  The hottest source dies and stalls at the end of a group, and others die early in one. A neighbour dies, and brings
  its viewers. Then, with the edge at its fullest, every active source dies at a group's end. Run it with bench/capacity.
duration: 76s
over_capacity: true
metrics: [hitless_send_window_seconds, hitless_viewers, hitless_subscriptions, hitless_channels_watched, hitless_core_use, hitless_send_pace]
mesh:
  relays: [in-a, in-b, edge, edge-b]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
    - {between: [edge-b, in-a], rtt: 80ms}
    - {between: [edge-b, in-b], rtt: 80ms}
  egress: 30Gbit # for each core, which is more than it can encrypt and send
channels:
  - name: tv
    count: 200
    tracks: [video, audio, captions]
    bitrate: 3Mbit
    bitrates: {audio: 128kbit, captions: 6kbit}
    sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -100ms..100ms}]
viewers:
  - {name: staying, count: 4000, at: [edge], fallback: [edge], spare: false, zipf: 0.8, hot: 40%, join: 3s..21s}
  - {name: moving, count: 400, at: [edge-b], fallback: [edge], spare: false, zipf: 0.8, hot: 40%, join: 3s..9s}
faults:
  - {name: hottest killed late, do: kill, sources: {channels: [tv/0]}, at: 24s, position: 97%, for: 2s}
  - {name: hottest stalls late, do: stall, sources: {channels: [tv/0]}, at: 36s, position: 97%, for: 2s, then: jump}
  - {name: next three killed early, do: kill, sources: {channels: [tv/1, tv/2, tv/3]}, at: 44s, position: 2%, for: 2s}
  - {name: neighbour dies, do: kill, relays: [edge-b], at: 52s, position: 97%}
  - {name: all killed late, do: kill, sources: {}, at: 64s, position: 97%}
