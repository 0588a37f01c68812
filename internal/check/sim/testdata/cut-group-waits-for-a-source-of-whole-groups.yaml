# The standby cuts a group and goes on a period later. The other source trails it, and sends each group at once.
mesh:
  links:
    - {between: [r4, r2], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 453ms, batch: 10}
      - {name: spare, at: [r4], guessed: true, batch: 2}
viewers:
  - {at: [r4], join: 712ms}
faults:
  - {do: truncate, sources: {name: spare}, at: 13.339s, finish: true}
