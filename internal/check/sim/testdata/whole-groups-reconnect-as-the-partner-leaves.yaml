# A source that sends whole groups connects anew, just as its partner finishes.
mesh:
  links:
    - {between: [r2, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r2], skew: 132ms, guessed: true, batch: 50}
viewers:
  - {at: [r2], join: 1.877s}
faults:
  - {do: renumber, sources: {name: spare}, at: 11.605s, for: 2.923s}
  - {do: exit, sources: {name: main}, at: 14.515s, for: 23.565s}
