# The joiner comes while the standby's sound, of one frame a second, has a period but is not yet steady.
mesh:
  links:
    - {between: [r1, r0], rtt: 30ms}
    - {between: [r2, r0], free: true, rtt: 22ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r0], cost: 1, guessed: true}
      - {name: spare, at: [r2], skew: 275ms, guessed: true}
viewers:
  - {at: [r1], join: 393ms}
  - {at: [r0], join: 19.029s}
faults:
  - {do: isolate, relays: [r0], at: 6.953s, for: 8.364s}
  - {do: move, sources: {name: main}, at: 9.326s, for: 9.626s, to: r2}
