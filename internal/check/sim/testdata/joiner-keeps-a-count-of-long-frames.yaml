# Frames last 1 s, and the joiner's budget is short. The best source has left the channel's count.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 22ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], url: true}
      - {name: third, at: [r2]}
viewers:
  - {at: [r2], join: 1.408s}
  - {at: [r0], join: 28.365s, leave: 29.957s, budget: 3.5s}
faults:
  - {do: renumber, sources: {name: third}, at: 13.636s, for: 28.253s, offset: 5000000}
  - {do: kill, sources: {name: spare}, at: 24.874s, for: 17.839s}
