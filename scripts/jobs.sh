# Runs commands side by side, and prints the output of each in one piece. Source it from bash.

job_pids=() job_names=() job_logs=() failed_jobs=()

# usage: job NAME COMMAND...    With fewer than eight cores, it ends before the next begins.
job() {
    local log
    log=$(mktemp)
    (
        TIMEFORMAT='(took %0R s, and %0U + %0S s of processor time)'
        time {
            ("${@:2}") &
            wait $! && code=0 || code=$?
        }
        exit "$code"
    ) >"$log" 2>&1 </dev/null &
    job_pids+=($!) job_names+=("$1") job_logs+=("$log")
    (($(nproc) >= 8)) || finish_jobs
}

# Waits for every job. One that has failed stops nothing, so that it hides no other failure.
finish_jobs() {
    local at
    for at in "${!job_pids[@]}"; do
        wait "${job_pids[at]}" || failed_jobs+=("${job_names[at]}")
        printf '\n== %s (at %d s)\n' "${job_names[at]}" "$SECONDS"
        tee -a "${jobs_transcript:-/dev/null}" <"${job_logs[at]}" && rm "${job_logs[at]}"
    done
    job_pids=() job_names=() job_logs=()
}

# Prints an archive of a checkout's files, without what other jobs are building in it.
pack_sources() {
    git -C "$1" ls-files -z --cached --others --exclude-standard |
        tar -c -C "$1" --null --ignore-failed-read -T -
}

# Names the jobs that have failed, and fails if there are any.
judge_jobs() {
    ((${#failed_jobs[@]} == 0)) || { printf 'FAILED: %s\n' "${failed_jobs[@]}" && return 1; }
}
