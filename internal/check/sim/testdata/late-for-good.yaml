# The last source is 10 s behind. It counts as live after 20 s at its pace.
duration: 52s
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main unavailable skip main}
faults:
  - {do: lag, sources: {name: main}, at: 10.5s, by: 10s}
