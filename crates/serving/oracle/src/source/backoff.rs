//! How long to leave a source alone after it fails.

use reqwest::StatusCode;
use reqwest::header::{HeaderMap, RETRY_AFTER};
use std::fmt;
use std::time::{Duration, SystemTime};

const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// Short, as marks go stale meanwhile, but within exchanges' limits on new connections.
const REOPEN_PAUSE_MAX: Duration = Duration::from_secs(4);
const LIMITED_PAUSE_MAX: Duration = Duration::from_secs(60);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3_600);

/// An HTTP answer that is no success.
#[derive(Debug)]
pub(super) struct Refusal {
    status: StatusCode,
    retry_after: Option<Duration>,
}

impl Refusal {
    pub fn new(status: StatusCode, headers: &HeaderMap) -> Self {
        let text = headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok());
        let retry_after = text.and_then(|text| match text.parse() {
            Ok(seconds) => Some(Duration::from_secs(seconds)),
            Err(_) => httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok(),
        });
        Self { status, retry_after: retry_after.map(|it| it.min(RETRY_AFTER_MAX)) }
    }

    /// Binance answers 418 to those who go on after a 429.
    fn asks_for_less(&self) -> bool {
        matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::IM_A_TEAPOT)
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it answered {}", self.status)?;
        self.retry_after.map_or(Ok(()), |it| write!(f, ", and asks for {} s", it.as_secs()))
    }
}

impl std::error::Error for Refusal {}

/// A pause that doubles with each failure in a row.
#[derive(Default)]
pub(super) struct Backoff(Duration);

impl Backoff {
    /// The pause, if this failure was the source asking for one.
    pub fn if_asked(&mut self, error: &anyhow::Error) -> Option<Duration> {
        let refusal = error.downcast_ref::<Refusal>()?;
        let most = match refusal.asks_for_less() {
            true => LIMITED_PAUSE_MAX,
            false => refusal.retry_after.and(Some(REOPEN_PAUSE_MAX))?,
        };
        self.0 = (2 * self.0).clamp(2 * FIRST_PAUSE, most);
        Some(self.0.max(refusal.retry_after.unwrap_or_default()))
    }

    pub fn before_reopening(&mut self, error: &anyhow::Error) -> Duration {
        self.if_asked(error).unwrap_or_else(|| {
            self.0 = (2 * self.0).clamp(FIRST_PAUSE, REOPEN_PAUSE_MAX);
            self.0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(status: u16, retry_after: Option<&str>) -> anyhow::Error {
        let headers = retry_after.iter().map(|it| (RETRY_AFTER, it.parse().unwrap())).collect();
        Refusal::new(status.try_into().unwrap(), &headers).into()
    }

    #[test]
    fn pauses_double_up_to_a_limit_and_are_at_least_what_was_asked() {
        let mut backoff = Backoff::default();
        let limited = [(); 8].map(|()| backoff.if_asked(&refusal(429, None)).unwrap().as_secs());
        assert_eq!(limited, [1, 2, 4, 8, 16, 32, 60, 60]);
        let mut backoff = Backoff::default();
        let broken = [(); 5].map(|()| backoff.before_reopening(&refusal(502, None)).as_millis());
        assert_eq!(broken, [500, 1_000, 2_000, 4_000, 4_000]);

        let mut backoff = Backoff::default();
        let busy = [(); 5].map(|()| backoff.if_asked(&refusal(503, Some("1"))).unwrap().as_secs());
        assert_eq!(busy, [1, 2, 4, 4, 4]);

        let first = |status, text| Backoff::default().if_asked(&refusal(status, text));
        assert_eq!(first(502, None), None);
        assert_eq!(first(503, Some("7")), Some(Duration::from_secs(7)));
        assert_eq!(first(418, Some("Fri, 31 Dec 9999 23:59:59 GMT")), Some(RETRY_AFTER_MAX));
    }
}
