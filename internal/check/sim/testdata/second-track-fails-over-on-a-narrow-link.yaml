# The link has 1.7 copies. The picture changes source first, and would leave the sound's spare copy no room.
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r2], rtt: 2ms}
    - {between: [r6, r3], rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r2], cost: 2}
      - {name: third, at: [r0]}
viewers:
  - {at: [r6], join: 1.734s}
faults:
  - {do: stall, sources: {name: third}, at: 15.678s, for: 6.438s}
  - {do: slow, links: [[r6, r3]], at: 1.29s, rate: 80.624kbit}
