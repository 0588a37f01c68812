# A stalled source comes back in reach, and its ingress still says that its lead was measured.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r1], join: 1.783s}
faults:
  - {do: isolate, relays: [r0], at: 29.946s, for: 25.421s}
  - {do: stall, sources: {name: main}, at: 29.946s}
