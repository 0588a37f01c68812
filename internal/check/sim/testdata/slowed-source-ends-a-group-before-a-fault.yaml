# The main source slows within its last frame's time, so its group ends on time, before the next fault.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r3, r1], rtt: 12ms}
    - {between: [r0, r2], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 164ms, url: true}
      - {name: spare, at: [r2], skew: 498ms, guessed: true}
viewers:
  - {at: [r3], join: 1.38s}
faults:
  - {do: slow, sources: {name: main}, at: 10.032s, for: 11.4s}
  - {do: reprice, links: [[r2, r0]], at: 10.071s}
  - {do: power-off, relays: [r2], at: 12.043s, for: 1.537s}
