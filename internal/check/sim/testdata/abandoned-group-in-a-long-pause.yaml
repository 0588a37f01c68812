# The source is a little late when its ingress pauses for over 20 s, and it abandons the group that was open.
mesh:
  links:
    - {between: [r4, r2], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], batch: 10, jitter: 35ms}
viewers:
  - {at: [r4], join: 2.411s}
faults:
  - {do: slow, sources: {name: main}, at: 15.809s, for: 23.615s}
  - {do: slow, sources: {name: main}, at: 16.864s, for: 1.131s, then: jump}
  - {do: pause, relays: [r4], at: 17.853s, for: 32.067s}
