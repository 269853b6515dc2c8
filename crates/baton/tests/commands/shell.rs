//! Typing commands in a folder.

use std::{
    fmt::Display,
    fs,
    io::{BufRead, BufReader, Lines, Write},
    path::PathBuf,
    process::{Child, ChildStdout, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use baton_setup::Ports;
use serde_json::Value;
use tempfile::TempDir;

/// Enough for a machine that is busy with all the other tests.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Shell {
    folder: TempDir,
    /// Or its commands would leave files in the home of whoever runs the tests.
    state: TempDir,
    ports: Ports,
    /// Added to the environment of each command.
    pub variables: Vec<(&'static str, String)>,
}

pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub errors: String,
}

impl Shell {
    pub fn new() -> Self {
        Self {
            folder: TempDir::new().unwrap(),
            state: TempDir::new().unwrap(),
            ports: Ports::reserve(16).unwrap(),
            variables: Vec::new(),
        }
    }

    /// The first of 16 that are this shell's own.
    pub fn port(&self) -> u16 {
        self.ports.addresses()[0].port()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn edit(&self, name: &str, from: &str, to: &str) {
        let text = fs::read_to_string(self.path(name)).unwrap();
        assert!(text.contains(from), "{from} is not in {name}");
        fs::write(self.path(name), text.replacen(from, to, 1)).unwrap();
    }

    pub fn command(&self, line: &str) -> Command {
        self.command_under(&[], line)
    }

    fn command_under(&self, wrapper: &[&str], line: &str) -> Command {
        let words = [wrapper, &[crate::program_for(line)]].concat();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]);
        command.args(line.split_whitespace()).current_dir(&self.folder).env_clear();
        command.env("XDG_STATE_HOME", self.state.path()).envs(self.variables.iter().cloned());
        command.env("BATON_TIMEOUT", PATIENCE.as_secs().to_string());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        let output = self.command(line).output().unwrap();
        let [out, errors] = [output.stdout, output.stderr].map(|b| String::from_utf8(b).unwrap());
        Ran { code: output.status.code(), out, errors }
    }

    pub fn code_with_output(&self, line: &str, output: impl Into<Stdio>) -> Option<i32> {
        self.command(line).stdout(output).stderr(Stdio::null()).status().unwrap().code()
    }

    #[track_caller]
    pub fn ends_with(&self, code: i32, line: &str) -> Ran {
        let ran = self.run(line);
        assert_eq!(ran.code, Some(code), "baton {line}\n{}{}", ran.out, ran.errors);
        ran
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.ends_with(0, line).out
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        self.ends_with(0, &format!("{line} --json")).json()
    }

    /// It cannot be done, and the message has these words.
    #[track_caller]
    pub fn fails(&self, line: &str, words: &str) {
        self.complains(2, line, words);
    }

    /// It says, in these words, that it may have been done.
    #[track_caller]
    pub fn is_unknown(&self, line: &str, words: &str) {
        self.complains(3, line, words);
    }

    #[track_caller]
    fn complains(&self, code: i32, line: &str, words: &str) {
        let errors = self.ends_with(code, line).errors;
        assert!(errors.contains(words), "baton {line}\nexpected {words:?} in: {errors}");
    }

    pub fn start(&self, line: &str) -> Background {
        Background::new(&mut self.command(line))
    }

    /// The same, with its standard error added to a file.
    pub fn start_logged(&self, line: &str, log: &str) -> Background {
        let log = fs::File::options().create(true).append(true).open(self.path(log)).unwrap();
        Background::new(self.command(line).stderr(log))
    }

    /// Starts it with no log, and a standard input that [`Background::tell`] writes to.
    pub fn start_with_input(&self, line: &str) -> Background {
        Background::new(self.command(line).stdin(Stdio::piped()).stderr(Stdio::null()))
    }

    /// Starts it under a program such as strace, with its standard error in `errors.log`.
    pub fn start_under(&self, wrapper: &[&str], line: &str) -> Background {
        let log = fs::File::create(self.path("errors.log")).unwrap();
        Background::new(self.command_under(wrapper, line).stderr(log))
    }

    /// Starts `baton up`, and returns it with its servers' process ids.
    pub fn up(&self, world: &str) -> (Background, Vec<u32>) {
        let mut up = self.start(&format!("up {world}"));
        let mut servers = Vec::new();
        while let Some((_, id)) = up.line().split_once("as process ") {
            servers.push(id.parse().unwrap());
        }
        (up, servers)
    }
}

impl Ran {
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.out).unwrap()
    }
}

/// A command that is still running. It is killed when dropped.
pub struct Background {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Background {
    fn new(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    #[track_caller]
    pub fn line(&mut self) -> String {
        self.lines.next().expect("the command has ended").unwrap()
    }

    pub fn tell(&mut self, line: impl Display) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    pub fn end(self, signal_name: &str) -> ExitStatus {
        assert!(signal(self.id(), signal_name));
        self.wait()
    }

    pub fn wait(mut self) -> ExitStatus {
        eventually(|| self.child.try_wait().unwrap())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Returns whether the process was there.
pub fn signal(process: u32, name: &str) -> bool {
    let kill = Command::new("sh").arg("-c").arg(format!("kill -{name} {process}")).output();
    kill.unwrap().status.success()
}

#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(100));
    }
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}
