about: >
  An edge with steered HLS viewers drains.
duration: 54s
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
  - {name: tv, count: 8, stagger: true, tracks: [video, audio], sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]}
viewers:
  - {count: 128, at: [edge-a, edge-b], hls: 80%, join: 8s..12s}
faults:
  - {name: drain, relays: [edge-a], do: drain, at: 20s}
