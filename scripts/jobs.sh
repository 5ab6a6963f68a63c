# Runs commands side by side, and prints the output of each in one piece. Source it from bash.

job_pids=() job_names=() job_logs=()

# usage: job NAME COMMAND...    With fewer than eight cores, it ends before the next begins.
job() {
    local log
    log=$(mktemp)
    (
        began=$SECONDS
        "${@:2}"
        echo "(took $((SECONDS - began)) s)"
    ) >"$log" 2>&1 </dev/null &
    job_pids+=($!) job_names+=("$1") job_logs+=("$log")
    (($(nproc) >= 8)) || finish_jobs
}

# Waits for every job, and exits if any has failed.
finish_jobs() {
    local at failed=()
    for at in "${!job_pids[@]}"; do
        wait "${job_pids[at]}" || failed+=("${job_names[at]}")
        printf '\n== %s (at %d s)\n' "${job_names[at]}" "$SECONDS"
        cat "${job_logs[at]}" && rm "${job_logs[at]}"
    done
    job_pids=() job_names=() job_logs=()
    ((${#failed[@]} == 0)) || { printf 'FAILED: %s\n' "${failed[@]}" >&2 && exit 1; }
}
