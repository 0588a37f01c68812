# A link with room for one copy is down for a moment. Both sources' routes open at once over it.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r3, r1], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 389ms}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r3], join: 170ms}
faults:
  - {do: isolate, relays: [r1], at: 20.875s, for: 1.388s}
  - {do: slow, links: [[r3, r1]], at: 7.441s, rate: 63.146kbit}
