# A source without timestamps slows, and its first frame still covers time.
mesh:
  links:
    - {between: [r7, r3], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r7]}
      - {name: spare, at: [r7], guessed: true, unstamped: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r7], join: 757ms}
faults:
  - {do: slow, sources: {name: spare}, at: 24.212s, for: 13.927s}
  - {do: kill, sources: {name: main}, at: 25.388s}
