//! A tab of real Chromium, driven by its DevTools protocol over a pipe.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

/// Headless Chromium, started by a shell with these redirections.
pub fn chromium(profile: &Path, redirections: &str) -> Command {
    let mut chromium = Command::new("sh");
    chromium.args(["-c", &format!("exec chromium \"$@\" {redirections}"), "sh"]);
    chromium.args(["--headless", "--disable-gpu", "--disable-background-networking"]);
    chromium.args(["--disable-quic", "--disable-component-update", "--disable-sync"]);
    // Inside the test's namespaces every user is root, as whom Chromium has no sandbox.
    chromium.args(["--no-first-run", "--no-proxy-server", "--no-sandbox"]);
    chromium.arg(format!("--user-data-dir={}", profile.display()));
    chromium
}

pub struct Tab {
    browser: Child,
    answers: BufReader<ChildStdout>,
    session: Option<Value>,
    calls: u64,
    profile: tempfile::TempDir,
}

impl Tab {
    /// As wide as a small phone.
    pub fn open(url: &str) -> Self {
        let profile = tempfile::tempdir().unwrap();
        let mut command = chromium(profile.path(), "3<&0 4>&1 </dev/null >&2");
        command.args(["--remote-debugging-pipe", "--ignore-certificate-errors"]);
        let mut browser = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(browser.stdout.take().unwrap());
        let mut tab = Self { browser, answers, session: None, calls: 0, profile };
        let target = tab.call("Target.createTarget", json!({ "url": "about:blank" }));
        let target = json!({ "targetId": target["targetId"], "flatten": true });
        tab.session = Some(tab.call("Target.attachToTarget", target)["sessionId"].take());
        let phone = json!({ "width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": false });
        tab.call("Emulation.setDeviceMetricsOverride", phone);
        tab.call("Page.navigate", json!({ "url": url }));
        tab
    }

    /// The result, which is null if the page went away meanwhile.
    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({ "id": self.calls, "method": method, "params": params });
        if let Some(session) = &self.session {
            call["sessionId"] = session.clone();
        }
        self.browser.stdin.as_ref().unwrap().write_all(format!("{call}\0").as_bytes()).unwrap();
        let parse = |bytes: std::io::Result<Vec<u8>>| serde_json::from_slice(&bytes.unwrap());
        let mut messages = (&mut self.answers).split(0).map(|it| parse(it).unwrap());
        let answer: Option<Value> = messages.find(|it: &Value| it["id"] == call["id"]);
        answer.expect("chromium is installed, and runs")["result"].take()
    }

    pub fn run(&mut self, script: &str) -> Value {
        self.call("Runtime.evaluate", json!({ "expression": script }))["result"]["value"].take()
    }

    /// All that a reader sees, once it includes `expected`, with one space between words.
    pub fn await_text(&mut self, expected: &str) -> String {
        let began = Instant::now();
        loop {
            let text = self.run(r"document.body.innerText.replace(/\s+/g, ' ')");
            let text = text.as_str().unwrap_or_default();
            if text.contains(expected) {
                return text.into();
            }
            assert!(began.elapsed() < Duration::from_secs(60), "never {expected:?}: {text}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Types into the form's field, and presses its button.
    pub fn submit(&mut self, text: &str) {
        self.run("document.querySelector('[type=password]').focus()");
        self.call("Input.insertText", json!({ "text": text }));
        self.run("document.querySelector('form button').click()");
    }

    pub fn choose_file(&mut self, bytes: &[u8]) {
        let path = self.profile.path().join(format!("chosen-{}", self.calls));
        std::fs::write(&path, bytes).unwrap();
        let find = json!({ "expression": "document.querySelector('[type=file]')" });
        let input = self.call("Runtime.evaluate", find)["result"]["objectId"].take();
        self.call("DOM.setFileInputFiles", json!({ "objectId": input, "files": [path] }));
    }
}

impl Drop for Tab {
    /// Waiting closes the pipe, at which Chromium ends with all its processes.
    fn drop(&mut self) {
        _ = self.browser.wait();
    }
}
