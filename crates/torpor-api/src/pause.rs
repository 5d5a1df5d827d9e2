//! Detects that this process has been stopped or suspended, and so may hold abandoned requests.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_millis(500);

pub struct PauseDetector(Mutex<Sample>);

struct Sample {
    time: Instant,
    /// Only this clock counts a suspend of the machine.
    wall_time: SystemTime,
    resume_time: Option<Instant>,
}

impl PauseDetector {
    /// Samples the clocks on a thread of its own, so that a busy runtime does not count as a pause.
    pub fn start() -> Arc<Self> {
        let sample =
            Sample { time: Instant::now(), wall_time: SystemTime::now(), resume_time: None };
        let detector = Arc::new(Self(Mutex::new(sample)));
        let weak_detector = Arc::downgrade(&detector);
        std::thread::spawn(move || {
            while let Some(detector) = weak_detector.upgrade() {
                detector.get_resume_time();
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        });
        detector
    }

    /// Returns when the latest pause ended, also if the sampling thread has not run since.
    pub fn get_resume_time(&self) -> Option<Instant> {
        let mut sample = self.0.lock().expect("no thread panics with the lock");
        let (time, wall_time) = (Instant::now(), SystemTime::now());
        let wall_elapsed = wall_time.duration_since(sample.wall_time).unwrap_or_default();
        let is_pause = (time - sample.time).max(wall_elapsed) >= MIN_PAUSE;
        let resume_time = if is_pause { Some(time) } else { sample.resume_time };
        *sample = Sample { time, wall_time, resume_time };
        resume_time
    }
}
