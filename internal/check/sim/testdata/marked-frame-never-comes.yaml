# A slow link drops a frame after its mark, and that source stalls. The other returns by the same link.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r2], url: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r1], join: 1.073s}
faults:
  - {do: exit, sources: {name: main}, at: 18.483s, for: 26.223s}
  - {do: slow, links: [[r1, r0]], at: 25.289s, for: 12.624s, rate: 0.2048kbit}
  - {do: stall, sources: {name: spare}, at: 29.211s}
