about: >
  HLS viewers beside the library's, through faults of sources and of an ingress.
  Each fault meets four positions in the group.
duration: 56s
mesh:
  public: true
  relays: [in-a, in-b, edge-a, edge-b]
  links:
    - {between: [edge-a, edge-b], rtt: 2ms}
    - {between: [in-a, edge-a], rtt: 80ms}
    - {between: [in-a, edge-b], rtt: 80ms}
    - {between: [in-b, edge-a], rtt: 80ms}
    - {between: [in-b, edge-b], rtt: 80ms}
channels:
  - &pair
    name: kill
    count: 4
    stagger: true
    tracks: [video, audio]
    sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]
  - {<<: *pair, name: pause}
  - {<<: *pair, name: exit}
  - {<<: *pair, name: backlog}
  - {<<: *pair, name: slow}
  - {<<: *pair, name: truncate, listed: true}
  - {<<: *pair, name: sound}
viewers:
  - {count: 224, at: [edge-a, edge-b], hls: 70%, join: 8s..12s}
faults:
  - {name: kill, sources: {channels: [kill]}, do: kill, at: 18s, for: 6s}
  - {name: pause, sources: {channels: [pause]}, do: pause, at: 18s, for: 6s}
  - {name: clean exit, sources: {channels: [exit]}, do: exit, at: 18s, for: 6s}
  - {name: stall then backlog, sources: {channels: [backlog]}, do: stall, at: 18s, for: 6s}
  - {name: half speed, sources: {channels: [slow]}, do: slow, at: 18s, for: 10s}
  - {name: truncated group, sources: {channels: [truncate]}, do: truncate, at: 18s}
  - {name: sound stalls, sources: {channels: [sound], track: audio}, do: stall, at: 18s, for: 6s, then: jump}
  - {name: ingress loses power, relays: [in-a], do: power-off, at: 42s}
