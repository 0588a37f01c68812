about: >
  Both sources of HLS viewers' channels die and return, or finish. The viewers may lose nothing but the outage.
duration: 64s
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
    name: short
    count: 4
    stagger: true
    tracks: [video, audio]
    sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]
  - {<<: *pair, name: long}
  - {<<: *pair, name: finished}
viewers:
  - {count: 96, at: [edge-a, edge-b], hls: 100%, join: 8s..12s}
faults:
  - {name: short outage, sources: {channels: [short], role: both}, do: kill, at: 18s, for: 4s}
  - {name: long outage, sources: {channels: [long], role: both}, do: kill, at: 18s, for: 20s}
  - {name: both finish, sources: {channels: [finished], role: both}, do: exit, at: 18s}
