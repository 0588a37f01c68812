# Sums up a drill's JSON report in one line. The hits are the worst p99 in ms of each class:
# untouched/planned/crash/silent/gray/own relay crashes/own relay silent.
def count($word; $n): if $n > 0 then "\($word) \($n)" else empty end;
def worst($class): [.hits[]? | select(.class == $class) | .p99_ms | round] | max // "";
[
  $name,
  (.outcome | select(. != "held")),
  (select(.void) | "void"),
  (.promises[] | count(.name; [.breaches[]?.count] | add)),
  count("froze"; .viewers_who_froze),
  count("skipped"; .groups_skipped),
  count("needless"; .needless_source_switches),
  ([worst("untouched", "planned", "crash", "silent", "gray", "own relay crashes", "own relay silent")] | join("/")),
  "raw \(.raw_lateness_ms | "\(.p50 | round)/\(.p99 | round)")",
  "cpu \([.relays[].cpu_s] | add | round)",
  (.relays[] | select(.name == "edge" and .metrics.hitless_viewers)
    | "viewers \(.metrics.hitless_viewers) MB \([.usage[].resident_bytes] | max / 1e6 | round)")
] | join(" ")
