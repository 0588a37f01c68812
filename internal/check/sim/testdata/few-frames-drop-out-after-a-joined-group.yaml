# The only turn that the ingress has seen began before it asked. The source then drops out twice.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 1.862s}
faults:
  - {do: drop, sources: {name: spare}, at: 20.607s, for: 6.033s}
  - {do: drop, sources: {name: spare}, at: 29.74s, for: 5.273s}
  - {do: drain, relays: [r1], at: 15.01s, for: 635ms}
  - {do: stall, sources: {name: main}, at: 17.396s}
